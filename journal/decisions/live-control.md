# Control without a restart, and the last day

*2027-01-08 · operations · current*

**Problem.** Lowering `slow_command_ms`, renewing a certificate or moving a primary each took a restart, which for 60 groups is 180 nodes. The console forgot everything after three minutes.

**How a change travels.** Only the last of these was built.

| Option | Why not |
|---|---|
| SIGHUP, and read the file again | It needs a shell on every machine, and the files drift apart. |
| The command line calls each HTTP port | Nothing lists those ports, or the routers. A node that is down misses the change. |
| An entry in each group's log | A new stored row, which needs every group to have a primary and room. Lowering `disk_reserve_mib` is wanted just when one has not. Routers have no log. |
| One document in the catalog | Chosen. Routers read it each second, and send it along with each survey of the members. |

It is a state, not an order, so nothing has to be delivered once: whoever is away or new catches up from any router within 5 s. Even "reload the certificates" is a revision number in it.
A node also keeps a copy, since a restart with a shorter `history_s` would drop versions before a router had called.

**A trap.** A `disk_reserve_mib` larger than the free space would make the catalog refuse writes, among them the one that undoes it, and live settings beat flags. So the catalog's nodes take only a lower one.
Settings that size a pool or a cache, or that guard something (`auth`, `audit_file_mib`), are not live.

**Certificates** are refused at a reload if the machine's own authority would not accept them. Links stay open across a reload, so a skipped step in changing the authority would otherwise show only at the next failure.

**Emptying a machine** could have been a weight in the routers' spreading. But a handover for balance gives up on a busy group, and a primary that stops chooses its successor by itself. So the mark is in the member's
health, where both see it. It does not keep a member from standing for election: that would trade a failover's speed, and sometimes the group's only possible primary, for tidiness.
The main job ran through two emptyings and three step-downs with no failure.

**The day** is in each router's memory, as the peaks of 1,440 minutes and a list of troubles. Stored in the cluster, it would have holes just where the cluster was down. The price is that a restart loses one router's.

**What screenshots showed,** during an outage and with the disks taken for full. A group without room was red and did not say why, and a long database's name hid the collection's in the list of queries. Both are mended.
