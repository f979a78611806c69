# Reads without the shard key

*2027-01-04 · sharding · current*

**Problem.** One read in twenty of the main job finds a shipment by its tracking number, and went to every group. At 60
groups that is three requests for each write, beside about 4.5 for everything else, and at 300 it would be fifteen. Each
such read also waited for the slowest group, and for any that was electing.

**Options.**

1. *A true global index* makes every insert a transaction across groups, and one more thing for a range move to move.
   Not built.
2. *Filters of each group's keys, kept on the routers*, would take over 500 MB a router for 450 million shipments, and
   a stale one would give wrong answers. Not built.
3. *Batching* (`56cf4db`, removed by `41a9977`). A wide read waits for the next 10 ms beat of the wall clock, so that all
   routers' reads reach a primary together and share its wake-up and its leadership check.
4. *Sightings* (`41a9977`). A global index that is only a hint. A router reports where it put or found each value, to a
   group chosen by the value's hash. A read that wants one match asks that group, and reads in the group that it names.

Sixty groups on 15 virtual machines, with five routers, at 8,000 writes a second. Two alternating runs of 25 s each.

| | Servers' CPU for a write, µs | Cores of all machines | Read p50, ms | Read p99, ms |
|---|---|---|---|---|
| Ask every group | 1,517; 1,442 | 32.6; 32.3 | 3.8; 3.5 | 15.6; 9.0 |
| Batching | 1,454; 1,392 | 31.8; 31.1 | 3.5; 3.4 | 17.0; 15.3 |
| Sightings | 1,241; 1,229 | 26.9; 27.0 | 3.0; 3.0 | 8.6; 11.8 |

**Kept: sightings**, which saved 17% against batching's 4%. Each group had a ninth of its peak load, so the other costs
are high here; what sightings save is about 240 µs a write. Batching leaves every seek, and still grows with the cluster.

**Why it stays right.** No answer rests on a sighting. The document comes from an ordinary fresh read, at a group that
the current route names, and any match answers a query with a limit of one and no sort. If that group has none, every
group is asked, and the sighting is corrected. So elections and range moves need no handling at all. Transactions and
snapshot sessions do not use sightings, since a repeated read there should find the same match.

**What it costs.** Four bytes a value, in a sixteenth of the primary's cache, which forgets the least recently used.
Reports ride with the next message to their group. A lookup is one more round trip, so it is used from eight groups up.

**What it does not help.** `find` without a limit of one, a value that is not there, a compound index, and the first
lookup of each value after its keeper's election: the table is not replicated. Those still ask every group, which on 300
quiet ones took 17 ms against 6. A value that an update sets is sighted only when it is first looked up.
