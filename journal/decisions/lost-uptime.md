# Telling a restored machine by the uptime that it has lost

*2027-01-10 · replication · current*

**The problem.** [A machine restored with its memory](../bugs/limits/bug-machine_restored_with_its_memory.md) lost 50 of 50 acknowledged writes, unless it had [a VM generation ID](vm-generation.md). We had argued that no fix exists.
A review found that the argument proves too little. It shows that a restored machine looks like a *frozen* one. But a process that is killed, paused or cut off costs its machine no uptime, and a restored machine has lost some.
The laggard's machine, whose mark proves that it has not rebooted, can tell.

**The design** (`server/net/lost_time.rs`). Members note each other's uptimes beside their marks. Each tells the other the least that its uptime can now be: with the greeting, before either says anything else, and then twice a second.
A member that is over two seconds short removes its mark and starts itself afresh, as after a reboot. At first it exited, which let [one leaping uptime stop a group](../bugs/replication/bug-one_machines_uptime_leaps_and_stops_both_its_peers.md).

| Option | Verdict |
|---|---|
| Trust no mark | 8 of the replica's 66 tests failed: any restart beside a dead member stops the group. |
| Take every long pause of a *process* for a reboot | The same, for any restart that takes two seconds. |
| Take a broken link for one | Links break in a partition too, and a laggard that was down remembers nothing. |
| The observer judges | A late message looks like lost time, so a paused observer would accuse a sound peer. |
| **The accused judges, by the observer's bound** | Chosen. A delay only weakens the bound. The script goes from 50 of 50 lost to 0, and its control serves without waiting. |

**What the prototype got wrong.** All of these were found by reading.

- It took sightings only from greetings. The allowance for drift grows with a sighting's age, so after a week's link it would have missed two minutes. And two secondaries say nothing to each other, so their link could outlast a restore, with no new greeting.
- It read `/proc/uptime`, which time daemons slew, chrony by up to 8%. Half a minute of that would have stopped a sound member. `CLOCK_MONOTONIC_RAW` is never slewed, and is read without the C library, so libfaketime does not reach it.
- It allowed 200 parts in a million for drift. A floor never falls, so any faster drift adds up to an alarm. It is now 1,000, which is what NTP bears in two clocks together.
- It replaced its file at each meeting, so a full tmpfs would have broken every link. The file is now one page, written in place.
- A file that was copied from another boot held times of another clock, and could have accused both peers. It now names its kernel's boot.

**Upgrades.** The uptimes follow the greeting in its frame, where format 31 does not look. Renewals go only to a peer that speaks format 32. Nothing reaches a disk, so the protection begins before `finalize`, between any two members of this build.

**Costs.** A machine that is frozen for over two seconds, as by a slow live migration, pays what a reboot does. So do both peers of a machine whose raw clock leaps ahead. Each link between members carries two small messages a second each way.

**What is left** is [among the limits](unavoidable.md#a-machine-is-restored-with-its-memory). Routers keep no sightings, and [heed a secondary only while it has standing](../bugs/replication/bug-restored_secondary_confirms_a_deposed_primarys_read.md).
No real hypervisor was tried: the script uses a time namespace. No model was needed, since to the protocol this is a reboot.
