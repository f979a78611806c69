# Entries written first, or in the same transaction

*2027-01-04 · indexes · current*

**Problem.** A [global index](global-indexes.md)'s entry lives in another group than its document. Writing it first gives an insert
two replication rounds. CockroachDB, Spanner and TiDB write both in one transaction, and our commit takes one round. We built both.

**We kept entries written first.** The rival nearly halves the latency of a lone insert. But it lets a stopped group hold up
writes, and reads, of documents in healthy groups, which breaks [promise 5](../../docs/reference/guarantees.md). It is `f543e3f`, with the setting
`global_entries_together`, and `70ed5c4` removes it.

## The rival

A keeper of each entry is a voter. The entry travels in its `Seal` and is logged with its prepare, so the commit is later than any
lookup that missed it. It takes no lock, and stays if the transaction aborts, since an entry only says "may". Of a value's two
keepers the router picks one that votes anyway, or else one that is answering.

A lone insert is one round trip from the router: the document travels in its owner's `Seal`, with its receipt. If the insert
would fail or wait, the owner refuses and the router takes the ordinary path. A transaction carries the entries of its inserts and
updates to its commit. Batches, and updates outside a transaction, still post first in both designs.

## With no fault

Sixteen groups on three 8-core AMD EPYC virtual machines, with a router and the clients on a fourth. Round trips were 0.9 to 1.3 ms.
These are release builds without link-time optimisation. The designs took turns, four times each, or three times with three indexes. Each cell
is the median and range of the runs. Times are each run's median unless marked; CPU is all servers', with their idle work included.

| pymongo, documents of 1 KB | Local index only | Written first | Together |
|---|--:|--:|--:|
| Insert, one client, ms | 2.8 (2.5–3.5) | 5.6 (4.7–6.2) | 3.0 (2.8–3.4) |
| Transaction of an update and an insert, ms | 5.6 (5.0–6.7) | 7.0 (6.0–7.9) | 5.9 (5.2–6.9) |
| CPU for an insert, 32 clients, µs | 520 (500–540) | 920 (830–960) | 880 (810–930) |
| CPU for that transaction, µs | 1,300 (1,230–1,490) | 1,720 (1,540–1,750) | 1,590 (1,450–1,840) |
| Insert with three indexes, ms | 3.9 (3.1–4.1) | 6.5 (5.7–6.6) | 3.5 (3.1–3.5) |
| CPU for that, µs | 630 (580–730) | 1,300 (1,280–1,550) | 1,160 (1,130–1,180) |

| The Go job, `--wide --rate 2000`, 10 s | Local indexes only | Written first | Together |
|---|--:|--:|--:|
| Insert, ms | 3.2 (2.9–3.6) | 6.2 (5.7–6.6) | 4.0 (3.7–4.1) |
| Small update, ms | 3.0 (2.7–3.4) | 5.0 (3.8–6.1) | 7.1 (4.7–7.6) |
| Move, ms | 9.4 (8.4–11.3) | 9.7 (8.6–10.5) | 10.4 (9.5–10.4) |
| Move, p99, ms | 16 (14–22) | 18 (15–19) | 31 (16–59) |
| CPU for a write and its read, µs | 1,820 (1,630–1,950) | 1,930 (1,770–2,040) | 2,020 (1,970–2,120) |

No run had a failure or a wrong answer. The paper design expected the rival to cost more CPU, at 2.0 to 2.6 times a plain insert against
1.8. It costs 1.7 times: that estimate had imitated it through a driver. On the whole job it gained nothing but the insert's latency.
Updates and moves were slower with it, perhaps because they meet more prepared writes; we did not find out.

At sixteen groups, and in runs too short for the index that every scan changes to be withdrawn, neither design saved CPU over asking
every group. These runs compare the ways of writing, and say nothing of sixty groups.

## With a keeper stopped

Two routers, one of each design, met the same faults on the same cluster. Each was offered 500 inserts and 250 of those transactions a second,
all on documents outside `g0`. Three times `g0`'s primary was frozen for 12 s, and three times all its members were.

| Slowest insert in a healthy group | Written first | Together |
|---|--:|--:|
| The primary frozen | 36 to 38 ms | 1.0 to 1.2 s: one insert each time waits for the election |
| The whole group stopped | 17 to 46 ms | 12 s: one or two each time wait until it returns |

The rest went on as before, since a router suspects a silent group within milliseconds and then chooses the other keeper. The victims are
those that were sealed just before. Their owner has prepared, and nobody can abort without the keeper's refusal, since its prepare may be
in its log. A posting can simply be sent to the other keeper; a vote cannot. Curing that needs a [logged decision](commit-rounds.md), which is the second
round again. The number of victims grows with the rate of inserts.

So the rival passes every test of answers in `tests/test_global_indexes.py`, and fails `test_inserts_go_on_while_a_keeper_has_no_primary`.
(Its first version also hid a transaction's own inserts from it, since no keeper had their entries yet. Its reads now add the groups that it has written to.)

## Why not a mixture

Voters for transactions alone would save one that inserts about 1 ms in 7, and saved the main job's moves nothing. No transaction happened to
be caught in the six faults above, so we staged it: 80 open transactions on eight groups, which committed just as a group that none had written to was stopped.
Written first, all committed. Together, two hung, and so did plain reads of the documents that they had updated. If one of those is a busy stock
document, everyone who needs it waits on a group that they never use.

**Not tried:** a transaction's statement waits for its posting, and only its commit need. That might win back the millisecond with no new voter.
