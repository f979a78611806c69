# An independent check of promotions that are run again, and of overload

*2027-01-10 · operations · record*

It ran on a release build of 03e05727, on 32 cores that other work kept at a load of 16 to 43. **Two trials of the standby lost data, and a third never got an answer.**
The floods lost nothing. The overload drill gave no wrong answer, and **missed three of its targets**.

## Finds

A is the source, and B and C are its standbys. Each find is a script in `tests/bugs/backups`.

| Script | What happened | When this check ended |
|---|---|---|
| `interrupted_promotion_drains_the_emptying_of_its_source` | B's promotion is killed after it has stopped A. C is promoted instead, and A is emptied. B is promoted later, drains those drops, keeps none of 100 documents, and says that nothing was lost. By reading, 03e05727 caused this | Fixed by 46a06173. It passed on a build from just before that landed |
| `second_standby_leaves_writes_behind_an_ordinary_drop` | B stops A and is then lost. C has an ordinary drop in its backlog, so it warns, and opens without 100 writes that A still has | The same |
| `stopped_source_never_answers_a_write_without_the_shard_key` | After any planned switch, a write to one document that lacks the shard key is run again without end, where 371 is promised. Three clients waited for over five minutes | Being fixed |

## Trials on real processes

The scripts of these were not kept.

| Trial | Verdict |
|---|---|
| The mixed trial, seed 8811. Clients wrote, swapped and expired the values of unique indexes that span groups, beside renames, index builds, and moves on both sides. Primaries on both sides were slowed to a twelfth of their time, and one of the standby's groups was drained. The standby had an archive and a chain of `--since` backups. Its promotion was killed at random until one ended | **No verdict**: its writers hung, which is the third find |
| The same, seed 8812, with the stuck commands listed | **Fails** in the same way |
| The same, seed 8813, with those commands killed, and with a switch back | Holds over 19,000 rounds of its writers, 85 moves, 10 hand-overs and 20 killed promotions. Both sides, the last of 18 and of 7 backups, and both archives had the same bytes, apart from the collection that expires. Each value was found, and refused a duplicate, and each free one could be taken |
| Four switches to and fro with logins. Followers and promotions were killed at random, and in two switches two promotions ran at once. Each backlog had drops, a dropped user and a new password | Holds, over 68 kills of promotions. No dropped user or old password came back |
| A lost group between `--since` backups, with a spanning index and a rename. The repair came from a layered backup, after 20 of the lost values had been taken | Holds. Exactly those 20 were left out, and each of six backups restored to the same bytes |
| Rolling upgrades of both clusters from 0.4.0 under load, with an archive and `--since` backups across them. Then a spanning index, a slow primary, a new group and a planned switch, with capped, collated and time-series collections | Holds. `follow` changed nothing until both were finalised |
| C is down while A is stopped, emptied, promoted again, stopped and emptied, and is then promoted | C keeps its documents, on 03e05727 and twice with the fix |

## Floods

| Seed | Faults | Operations | Verdict |
|---|---|--:|---|
| 8801 | All 24, once each | 278,203 | Holds. The longest outage from a single fault was 1.9 s |
| 8802 | 25 kills, pauses and cuts, judged by the stricter rule below | 241,581 | Holds. The longest was 4.5 s |

Each judged a group that was neither filled nor struck only seven times.

## The overload drill

It wants ten quiet cores, and had eight, on a machine that was also running a flood. So its times say little, and it still needs a quiet run. Every audit that it reached passed, and no stage that ended had an error.

| Stage | Figure | Target | Verdict |
|---|---|---|---|
| `full_primary` | Goodput of 82 to 86% with up to 4,000 clients, and 66 to 84% with 16,000 | 95% | **Missed**, as [before](../decisions/the-gate.md) |
| `full_router` | 87 to 90% with 500 clients, 61 to 75% with 4,000, and 38 to 59% with 16,000 | 95% | **Missed**, and worse than the 82 to 85% of before. The cause was not traced |
| `read_then_write` | 0.014 reruns for each move; a p99 of 1.5 times the median | 0.02; 3 | Met |
| `moves_share` | 14.1% | 14% | Met |
| `burst` | No backlog to drain, at a peak of 1,559 | 10 s | Met |
| `pause` | Not even 30% of capacity held the p99, which ended the first run | | **No verdict** |
| `pause`, in a second run with `--peak 1200` | Back in 3 s, to a usual p99 of 54 ms | 5 s | Met, at that low peak |
| `busiest_item`, in the second run | Other items' p99 rose 1.59 times | 1.25 | **Missed** |
| `absent`, in the second run | 16 ms at most | 250 ms | Met |

## Tests that had been loosened

| Test | As strict as before? |
|---|---|
| The judging of `flood` (488c83e0) | No. Any open command of an earlier wave excused a group for up to 10 s, even if that group took nothing. Now the group must take a write every 3 s throughout, and for those 10 s the writes left in its own line count. A probe that waits behind such a line is still excused, since the first rule was wrong to fail that |
| `test_query_stats.py` (4c66a510) | No. Now every call must have the exact figures, unless its router counted a page that was read again. No build that miscounts was tried |
| Two `backlogs` tests with larger crowds (597168e1) | Their assertions are the same. No test now bounds how many of a few transactions pass a full group's line |
| `a_path_that_becomes_longer_is_soon_no_longer_taken_for_a_queue` | No. It allowed 600 ms, then 2,000, and now 1,000. It was left so |
| Two tests of moves (92ef5738) | No. A write now falls before or after a whole read, and never within one. So neither would notice if `RangeRead::run` lost its test of the shard key. That needs a store which takes a write between an entry and its document. They were left so |
| `promoting_a_second_standby_drains_its_sources_drops` (46a06173) | Stricter: it wants the whole backlog, and so the words "Nothing was lost" are true |

The Rust tests were only read.

### A second reading, and what was tightened

| Test | Result |
|---|---|
| The two tests of moves | Both now also write after a worker has opened the listing, and before it reads the documents. Their earlier cases are unchanged. Without the test of the shard key in `RangeRead::run`, one fails at the first of its 20 new seeds, and so does a new test of just that |
| `a_path_that_becomes_longer…` | It allows 700 ms, and **600 cannot be restored**: in steps of 10 ms, it fails from 600 to 660 and passes from 670. Since 4ad5deaa the gate tries its floor for longer, and then doubles the limit in place of lifting it, because [lifting let a whole rush in](../decisions/the-gate.md). Its time is simulated, and 30 runs of 30 passed |
| `test_query_stats.py` (8e7f5a1b) | Right, but it left out the call that makes a shape's entry, and the first after each index is built, which b746c952 had checked. Those are now checked too. Its three tests passed 40 times each, at a load of about 40 |
| The judging of `flood` (735165ca) | Right, by reading and by its own cases. It is looser than b746c952's on purpose, and only for the 10 s after a wave has filled a group. A batch that spans groups counts for each of them when it is answered, which is slightly lenient. A transaction counts for none, which is slightly strict, but only one command in eight is a transaction. No flood was run again |
