# Members that are neither well nor dead

*2027-01-04 · replication · current*

**Problem.** Outside checks found three faults that no election ended. A primary that its peers reached and routers did not
took no write for as long as that lasted, while `cluster status` showed health. A router that was cut off went on answering
`hello`, so drivers waited 30 s for each write. And a slow disk kept its primary for 13 s, and was then given primaries again.

## A primary that routers cannot reach

- *Routers complain to the backups, and the primary hands over if enough do.* That does nothing for one router with a bad
  link, unless the lead moves for its sake, and then two such routers would pass it back and forth. Not built.
- *That router sends its clients elsewhere.* If each router had lost a different primary, they all would. Not built.
- **Chosen: a backup relays.** While no primary answers, a router pings through each backup that says it has one, and takes the
  way that answers first. To the primary's shard that is one more link. Requests could already be repeated on any link, so the
  only new hazard is a backup that restarts and gives another router's link the same number; a tunnel names the backup's run.

The primary then knows at first hand how it is reached. It hands over if more links are relayed than direct and a well backup
has more direct ones, so each such handover gains links and none can be undone by the next. Spreading never moves the lead to a
member with fewer. With every router cut off from an idle primary, three times, the first write took 1.0 to 1.2 s and the lead moved
after 3.0 to 3.2. Under the chaos drill's load it moved after 2.8 and 5.5 s.

We first counted every tunnel. A router tries both backups, so for two seconds one router of two looked like a majority, and the
first real test moved the primary. A tunnel now counts once it has been used for a second.

A request that stops a primary while it is being relayed is not named by the watchdog, and so may stop one more.

## A router that is cut off

It fails `hello`, which ends each driver's streaming check at once, and 400 ms later it fails the requests that are waiting, so
that they are retried elsewhere. The hard part is when. `/ready` fails when most groups have no primary, but with that rule two
elections and the catalog's would make every router turn drivers away from a third group that was well. So a router must reach
no primary *and* no majority of any group, for about two seconds. It is then of no use to anyone. In three trials pymongo left it
after 1.9 to 2.0 s, the slowest write took 2.8 s, and none failed.

## Slow members

**Disks.** Time spent in slow syncs was reset by any quick one. It now drains by degrees, a member is slow from one second until
all has drained, and a primary goes at 2.5 ([now 2](../measurements/failures-at-the-peak.md)). While its own sync is late it sends entries to both backups at once, since a commit
then needs both.

**Links and processors.** A primary times an echo from each backup at every heartbeat. If both are late, it cannot tell its own
fault from a slow network, so it asks them to time each other, and goes only if they are prompt. Echoes pass through the
event loops and through TCP's retransmissions, so one measure covers delay, loss and starvation. Backups do not time each other
otherwise, which would wake every idle member half as often again.

A primary that is late through its own work must stay, since the work would follow the lead. It is excused while it uses a third
of a processor and its turns are long. A test showed that such a primary also took its disk for slow, because it heard of each
sync late; the excuse now covers that. On a machine that starves whoever leads, a successor that is late at once keeps the lead
for a minute. That [proved too little](../bugs/replication/bug-equally_starved_members_pass_the_lead_around.md).

| In the chaos drill, on a crowded 32-core machine | Until another member led |
|---|--:|
| 40 or 150 ms of delay each way | 2.6 to 3.8 s |
| The disk frozen for 150 ms at a time | 4.0 to 4.8 s; about 8 for the catalog, which seldom syncs |
| The process stopped for 120 ms in every 125 | 3.0 to 5.4 s |

The drill found two mistakes. A slow link kept its primary because that had relieved a starved one 20 s before; the minute now
applies only if the lateness shows within three seconds of taking over. And two starved primaries of four stayed for over ten
seconds: a starved process runs in bursts, and its echo came back within one. An echo is now timed from when it should have been sent.

On six groups of virtual machines under the main job, one machine's disk was held to 100 operations a second for 30 s, as in the run
that had taken 13 s. Its two primaries had gone within 3 s, and it was given none meanwhile. Only the replica's tests show that it is
offered them again afterwards.

Lateness of under 50 ms has [a later rule](slow-machines.md).

**Not noticed:** a link that is slow, and not cut, between a primary and the routers alone.

## A blind spot in the simulator

It counted a write as synced by a member if any node that had ever held that place had synced it. A node's syncs now stop
counting once its replacement takes part. No seed failed for it.
