# The targets, and where each stands

*2027-01-10 · performance · current*

"Before" is b746c952. In the main job's rows marked §, that column is from [an earlier run of its release build](release-builds-beside-b746c952.md).
In the other rows, each change was measured beside the commit before it. The linked pages give the methods: most of those are `quick` builds, and some are single runs on a crowded machine.
A row marked † was not measured again, and is from [an earlier comparison of release builds](gate-links-and-riders-together.md).
Rows marked § are of [the release build of 652b414f](final-build-beside-03e05727.md). A run is *disturbed* if the machine's host took much of its CPU time.

**Format 33's fixes [show no cost](cost-of-the-fixes-of-format-33.md) beside 0.5.0,** though a stale profile of branches cost a fifth. The rows below are from before them.
[A bound on open transactions](../decisions/bounding-open-transactions.md) is built, and is not yet in the product. It cut a drill's reruns for each move from 0.6 to 0.08.

## The main job

| | Target | Now | Before |
|---|--:|--:|--:|
| Writes a second on 60 groups, through a stock driver | 70,000 | [49,000 for ten minutes; 64,600 over two when offered 70,000](where-the-time-goes.md) (03e05727) | [67,000 for 16 s, falling behind](first-two-runs-at-full-size.md) |
| A move's p99 there | 25 ms | 33 s over those ten minutes; 191 ms at a tenth of the peak, with round trips of 2.5 ms | 696 ms at half the peak, with round trips of 2.4 ms and more |
| Writes resume there after a hub's primary is killed; is paused; a zone loses power | 1; 1; 3 s | 0.48; 0.71; 1.2 s, at 49,000 | |
| A burst of twice the rate for 10 s drains there in | 10 s | over 25 s, at 49,000 | |
| The best step there, writes a second | 140,000 | 90,500; the hubs' deciding threads bind | |
| [Slice at the peak, 1 ms](../decisions/what-a-hold-is-made-of.md): a move's p50; p99, in ms§ | 12; 17 | 16.5; 27 (disturbed: 16.6 to 17.8; 84 to 159) | 16.2 to 17.2; 24 to 46 |
| The same with a hub§ | | 20 to 21; 39 to 52 (disturbed: fell behind) | 22 to 26; 45 to 420 |
| The busiest item's capacity there, moves a second | 450 | about 200 | 176 to 197 |
| [Shared increments of money](../decisions/sharing-money.md), a second (integers make 3,300 to 3,600) | as integers | 2,400 to 4,200 | 260 to 340 |
| [A hub's deciding thread](../decisions/the-hubs-thread.md) at the peak§ | half as busy | 75 to 76% | 55 to 76% |
| A hub at twice the peak: writes a second (one run) | 11,000 | 6,000 | 4,800 |
| Packets for a write and its read, at 1 ms; at 3 ms† | 19; 14 | 17; 14.5 | |
| Those of the slice's `groups` alone, at 1 ms§ | | 17.0 (disturbed: 16.2 to 16.4) | 16.1 to 16.2 |
| Five groups flat out: writes per CPU-second§ | 2,200 | 1,770 with 128 clients (disturbed: 1,140 to 1,420) | 1,800 to 1,930 with 256 |
| One group flat out: writes a second§ | | 12,400 to 13,400 with 128 clients, and 22,200 to 22,400 with 512 (disturbed: 7,230 and 11,400) | 15,400 to 17,500 with 256 |
| One group, over an unsharded MongoDB§ | 4 times | 1.8 with 128 clients; 3.3 with 512 | |
| [One slow machine](../decisions/slow-machines.md), in the simulator: a move's p99 over its usual, after 10 s | 1.5 | 1.0 to 1.2 | 5.5 to 10 |
| The same with processes (one run each) | 1.5 | 1.2 to 1.53 | 8 to 32 |
| [300 groups over 60](three-hundred-groups.md), in the simulator: messages for a write; a router's idle cost | 1.25 | 1.13; **4.9** | |

## Overload

| | Target | [Now](../decisions/a-gate-for-rushes-and-jitter.md) | Before |
|---|--:|--:|--:|
| Work done against the best rate: a full primary; a full router§ | 95% | **38, 63 and 66%**; 64 to 73% | 64%; 76% (one run, on ten cores) |
| Reruns for each move that reads and then writes (one run) | 0.02 | 0.044 | 1.31 |
| Back on target after every group pauses for 3 s (one run) | 5 s | 9 s | not measured |
| Twice the peak for 10 s drains in (one run)† | 10 s | 5 s | |
| Moves' share of the writes beside a full hub† | 14% | 14.0% | |
| Other items' p99 beside a crowded item, over their usual† | 1.25 | 1.42 | |
| The backlog's script passes | ten times in a row | [three of three](../decisions/five-trials-for-a-full-primary.md) on 32 quiet cores; four of seven on eight shared ones | |

## Size, and the long jobs

| | Target | Now | Before |
|---|--:|--:|--:|
| [Backup of one group](../decisions/backups-in-slices.md), MB a second, of 2 GB in memory | 200 | 404 to 413 | 54, beyond memory |
| Its restore | 200 | 98 to 103 | 39, likewise |
| [Moving a range](../decisions/copies-that-give-way.md), MiB a second; a move's p99 over its usual | 100; 2 | 35 to 41; 2.3 to 2.8 | 27; 5.0 to 7.8 |
| Resync, likewise | 250; 2 | 191 to 209; 1.3 to 1.5 | 56; 1.1 |
| [Bytes that stay for each write](../decisions/packing-the-ledger.md) | under 4 | unchanged | 1.72 |
| [Events a second to the archive](../decisions/change-feeds.md), with two processes | 300,000 | not run | 208,000 to 328,000 |
| [To a stream with `updateLookup`](../decisions/lookups-in-batches.md) | 150,000 | 17% more than before, on a crowded machine | 46,000 to 50,000 |

## New features, and the rest

| | Target | Now |
|---|--:|--:|
| [An insert under a unique index that spans groups](../decisions/unique-across-groups.md), in ms | a two-group transaction: 3.4 to 3.6 | 2.5 to 2.6 |
| [A standby](../decisions/a-standby-cluster.md) of three groups, 81 ms away: its lag's p99 | 3 s | 1.3 to 1.4 s |
| What it can apply, over what its source can take | 1.5 | 2.1 to 2.7; one router thread applies 19,600 writes a second at most |
| From `promote` to the first write | 10 s | 0.3 s |
| The source's move p99, over that with no standby | 1.1 | 1.2 to 1.6 |
| [Forming 60 groups](../decisions/forming-from-a-topology.md) | one step | one, of 19 s |
| [Refining a shard key](../decisions/refining-a-shard-key.md), and jumbo marks | online | built |
| `reshardCollection` | writes pause for under 1 s | **not built** |
| [Changing a key by a copy](../decisions/changing-a-key-by-a-copy.md) instead: writes are refused for | | 0.2 to 0.8 s; 20 to 56 s under overload |
| `make demo` on a new machine | 6 min | not timed; its build took about 9 min beside other builds |
| [`make test`](../decisions/the-length-of-make-test.md) | 25 min | about 35 |
| Words in the manual; the README; ARCHITECTURE.md | 35,000; 900; 3,000 | 35,700; 780; 2,700 |

## Bugs

[The list](../../tests/bugs/list.txt) has each script, and [the review](../reviews/first-checks-of-format-33.md) what each check did.

| | Fixed | Open |
|---|--:|--:|
| The 134 scripts that came with 0.5.0's review | 69 | 65 |
| Of those, the 52 of lost data, wrong answers, security and drivers | 50 | 2, both in drivers |
| The 38 that seven later checks found | 32 | 6 |

75 scripts are open in all, for a target of 5. Three can lose or repeat a write, each through a driver's own bug when a router is killed. 29 are hangs, and the rest other broken promises.
One is worse than in 0.5.0: [a cut-off router draws clients back](../bugs/operations/bug-cut_off_router_draws_its_clients_back_and_fails_their_writes.md).
A promotion [can still take a full source for lost](../bugs/standby/bug-promotion_takes_a_source_in_a_rush_of_connections_for_lost.md), which has no open script.
The last 23 fixes have had no check of their own. The gates of format 32, which are always open, have not all been deleted.
