# An independent check of the fixes to replacements, resyncs and starved primaries

*2027-01-09 · operations · record*

It checked b0171531 on real processes, against 9fbb3a5f, on a machine with a load of about 55. No acknowledged write was lost.

## Finds

1. `large_transaction_deposes_its_primary_on_two_crowded_cores`. Beside ten busy loops, three transactions of 62 MB raised the term by 4, 4, 7 and 9, and three of those runs had error 251.
   On 9fbb3a5f it rose by 5, 0 and 0, with one timeout and no 251. With five loops it rose by 0 and 0, against 1 and 0. The cause was not traced; e685683a is the suspect.
2. `twice_replaced_member_never_recovers_in_a_group_formed_again`, a regression of 07e3ead3. Its first script missed in three runs of four, probably because the member led and named itself. It now forms the group up to six times.
3. `lost_group_with_two_replaced_members_cannot_be_formed_again`. It is no regression, and newer lists cure it.

## What held

- 183 random rounds of replacing, growing and shrinking, with kills, pauses, reboots, old and empty disks, and old machines that returned. 88 mixed this build with 9fbb3a5f.
  All of some 71,000 acknowledged inserts were there, and 45 disks were set aside and refilled. Every member became ready, and every removed node exited.
  An earlier run stopped as documented, with one member dead and another rebooted.
- A replaced node that must stay, since a member is down, delayed neither writes nor restarts. It left when that member returned.
- Forming a lost group again with one replaced member and old lists, and replacing it again; also among five, and by vouching with two replacements.
- A replacement for the sole survivor of two lost disks did not turn the survivor out, whether that was up or came back.
- A resync of 3 MiB at 4 Mbit/s took 10 s and 4 MB, also with 9% of packets dropped. 9fbb3a5f took over 40 s and 20 MB.
- An endless request on two cores with 16 busy loops stopped one primary, and got 900001.

## Seen, and not written up

- At 1 Mbit/s, with 4% dropped, that resync had 2 of 3 MiB after 55 s and 6.7 MB. Two silences each repeat the whole window, which would account for it. The run on 9fbb3a5f partly escaped the throttle, so is no comparison.
- With 26 or 36 busy loops, the endless request was never named, and the term rose by 3 to 9 until its client gave up. 9fbb3a5f does the same.
- A replaced fourth member exits when its group is formed again with `--replaces` left in place. Its advice is to drop the flag.

## Changes to tests

- The moved test of a lost group is unchanged. The changes to the harness, the seeds and the pulse's cases weaken nothing.
- The model is stricter in asking for a *synced* disk, and in three more rules. Its larger runs and those beyond the fault model keep prompt syncs, so late syncs are explored only with two terms, one restart and one loss.
- The pulse's case of "a crowded machine" has one thread. No test that changed runs a large transaction on crowded cores.
- `replacement_is_told_to_add_the_flag_that_it_has` passes if the node merely keeps running. The replica's test covers the rest.

## Leads

- Random rounds mixed with 0.3.0, and with power cuts that drop unsynced writes.
- Bisecting the first find, and trying it under a cgroup's quota.
- A resync's patience never shrinks again within one copy.
