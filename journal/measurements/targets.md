# The targets, and where each stands

*2027-01-10 · performance · current*

No work on speed has been done since 6f5f76c9. Figures of [the slice](slice-baseline.md) are from three short runs on 32 EPYC cores, where 1 ms is really 1.3 to 1.5.

| | Target | Now | 6f5f76c9 |
|---|--:|--:|--:|
| Writes a second on 60 groups, through a stock driver | 70,000 | not run | 65,400, falling behind |
| A move's p99 there | 25 ms | not run | 22 to 30 s |
| Slice at the peak, 1 ms: a move's p50, ms | 12 | 17.7 to 19.1; with a profile, 16.9 to 19.7 | 18.0 to 22.9 |
| Its p99 | 17 | 26 to 63; with a profile, 25.5 to 68 | 27 to 143 |
| Packets for a write and its read, at 1 ms | 19 | 24 | 24 |
| The busiest item's capacity, moves a second (two runs) | 450 | 176 to 197 | 190 to 200 |
| A hub at twice the peak: p99 (one run) | 25 ms | 9.9 s | 12.7 s |
| A backlog drains within 10 s of a burst | always | open bug | open bug |
| 300 transactions on one document, with four drivers' default pools (single runs) | 3 s | 1.5 to 2.4; 4.4 on a busier machine | 15 done in 20 s |
| Writers' rate beside eight readers (single runs) | 80% | 88 to 101% | 1% |
| The archive's lag with 3 million rows of ledger (one run) | under 15 s | 7 s | 33 s |
| The longest wait when a reused `_id`'s history expires | no election | 0.1 to 0.3 s, and none | 61 s, and six |
| A release build after one edit | 4 min | 2.2 to 2.5 min | 13 min from nothing |
| `make demo` on a new machine | 6 min | not timed; its build took 5.5 and 6.7 min | 19 min |
| What [thin LTO](../decisions/thin-lto.md) costs | 2% | 0.8 to 3.4%, within the noise | |
| Open scripts of bugs, apart from limits | 5 | 9 | 27, and 23 more were found |

The gate, dense links, the ledger's packing, the long jobs, unique indexes, changing a shard key and the standby have not been begun.
