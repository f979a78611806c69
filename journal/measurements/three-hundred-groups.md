# One router among three hundred groups

*2027-01-10 · performance · record*

At 300 groups, each of these was to stay within 1.25 times its figure at 60. **Messages for a write and the catalog's load do. A router's idle cost does not, and packets probably do not.** Nothing was changed for it.

`sim/src/many_groups.rs` runs one router of three threads in the simulator, for one idle second and one busy one. Each retryable update comes with a read by key, and there are no moves.

| | 60 groups | 300 groups | Ratio |
|---|--:|--:|--:|
| Writes in the busy second | 5,580 | 6,277 | |
| Messages for each write: sent; received | 7.2; 6.8 | 7.6; 8.2 | 1.13: met |
| Pages and statements of the catalog's in a second: idle; busy | 3; 3 | 4; 3 | About 1, for each router |
| Messages in the idle second: sent; received | 738; 1,471 | 3,620; 7,233 | 4.9: **missed** |

**Pings are all of the idle cost,** and most of the growth under load. Every thread pings every primary four times a second, and each failure's detection is timed by that. One thread could ping for a shared connection, which would save two thirds; that is not built.

**The simulator has no packets.** Ten times the traffic, through ten times the routers, makes each link a fifth as busy. [At full size](first-two-runs-at-full-size.md), links that were a quarter as busy took 21 of routers' packets for each write, against 13.
So we expect about 1.7 times. That is an extrapolation, and it leaves out the packets between members.

A second busy second was planned, and at 300 groups it passed the simulator's limit of five million events.
