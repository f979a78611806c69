# A fresh read across groups in one round

*2027-01-04 · transactions · current*

**Problem.** A read outside a transaction must see every write acknowledged before it began, and must have one time
across all groups. Clocks may disagree by hours, so the router's own clock will not do for that time.

**Options.** Asking each group for its time and then reading at the highest takes two rounds, always. Reading at once
and then reading again wherever the time was below the highest takes two almost always, since no two clocks agree to
the nanosecond.

**Chosen.** Each group reads at a fresh time of its own, and says since when that page has been the same. Each page is
thus right for a span of time. The router takes the latest start, T. A page whose span includes T stands; a group whose
span ends before T is asked again, at T. That happens only if something that the query examined in one group changed
after another group's clock reading, or if a group has more pages to come.

A test counts the requests: three for three groups at rest, and five when one group has just written with a clock an
hour ahead. Under load, on the pages that change fastest, [a fifth of groups](queries-to-every-group.md) were asked again.

T is never below the router's wall clock or any time that it has seen. Otherwise a page that had not changed for a day
would put T a day back, where a cursor's next page or a snapshot session's next read would be too old.

**The edge.** A snapshot session's time is fixed by its first read, which is fresh in the groups that it touches. Later
reads elsewhere see all that the client had seen by then. They can miss another client's earlier write, if that group's
clock was ahead. Closing this would mean asking all 60 groups before every snapshot, and failing when any one elects.

## Reading as early as is allowed

**Problem.** At the full peak that design [took about two rounds](../measurements/wide-at-the-peak.md). A busy depot's page changes some 4,000 times a second,
over 60 groups. The group that reads last nearly always has a change that is later than the others' reads, so all of them are asked again.
The slower any one group, the surer that is, and the extra requests make it slower.

**A wrong guess.** We had meant to pick the time first, in a round that a router's queries would share. But a router's thread starts only
one or two such queries in a round trip, so there is next to nothing to share, and every query would pay two rounds. Reading a little in
the future fails too: each query would push the groups' clocks on, and the race would only be run a few milliseconds later. Neither was built.

**What freshness really asks** is that a read see what was *acknowledged* before it began. A write that a group made while the request was
on its way has not been acknowledged, since that takes a round of replication, which is longer than the request's own trip. So each group now reads at
the router's time, unless it has a later write that is majority-committed or a later decision (`16f8abb`). A stalled group gains nothing
later by its stall, since it committed nothing meanwhile. It also waits for fewer prepared transactions: only a vote that has left can have been acknowledged.

That alone was not enough. When a *router* is slow, all its requests are late, and every group has acknowledged something newer. So a group now also says
until when its page stays the same: up to its clock, or to just before the next staged write that touches it (`da94adc`). A page's span then
starts as early as the new design allows, and ends as late as the old one's did.

| The Go job, `--wide`, 20 groups at 23,300 writes a second; one run each | Pages read again, for each query without the shard key | CPU for a write, µs |
|---|--:|--:|
| Each group reads at its own clock | about 1.5, from the primaries' totals | 786 |
| At the earliest time that is fresh | 0.63 | 782 |
| And says until when | 0.18, in the first 12 s | not taken |

At that size it saves no CPU that we could measure. It is for [the full peak](../measurements/wide-at-the-peak.md#holding-it), where the old design fed on its own delay.

**What it costs.** Every write is now listed for the kept pages, whether or not any is kept. A read in one group, and the search for an
update, still take the latest time: there is nobody to agree with, and a write wants the newest documents.

**Checks.** `FreshAboveCommitted`, `FreshAboveDecided`, `ProlongOnlyUnchanged` and `KeptPagesHeedStaged` have switches, and the simulator catches each
within its first thousand seeds, but for `FreshAboveDecided`: seeds meet that too rarely, so the script `fresh_after_decision` stages it. It rests on one thing that a later change could break: no client hears of a write before its primary knows it to be majority-committed.

**What they missed.** Giving changes a time let a kept page ignore an entry that was committed beneath its own, and so a later write.
[An independent check](../reviews/independent-check.md#a-second-check-of-the-work-for-the-full-peak) found that.

## A group that answers late

**Problem.** At full size a router read 330 pages a second again, and a snapshot took 5 s. A group took its time from what it had acknowledged when it came to *run* the read, and then from
every decision that arrived while the read waited for a prepared write. So the longer it kept a read waiting, the likelier its page had a change that was later than all the other pages.

**Chosen.** The time is fixed as the request reaches the shard, at the same bound that a transaction's freshness probe gets. That counts pre-commits, and no client hears of a commit before those. So a decision that comes
later cannot be of a write that the read must see. `FreshAboveDecided` now switches off both.

| Not built | Why |
|---|---|
| Working out from clocks that a change came after the read began | A frozen machine would make that wrong |
| A probe beside the read | It comes on the same link, and so no sooner |
| Noting the bound while a request is still in its socket | It is the only way to cover that wait too. The gate keeps it short instead |

In the router's tests, a group that waits for a decision had the other two read again, and now neither. On real processes the gain is small, because most of the waiting was elsewhere. This is the overload drill's `moves_share`, with three runs of each `quick` build in turn:

| Pages read again, for each snapshot | Without this change | With it |
|---|--:|--:|
| Before the gate, when a window held the request in its router | 0.86, 0.66, 0.97 | 0.73, 0.60, 0.81 |
| With the gate's first version | 0.29, 0.19, 0.16 | 0.26, 0.18, 0.006 |

We had guessed that the primary's backlog was where a read waited. Counted second by second with the gate, nearly all that is left comes in one or two seconds, soon after 10,000 clients start at once, with either build:
15 to 141 pages without the change, and 126 to 249 with it. After that there are a few at most. We take that for the time in which the gate finds its size, while requests wait in the primary's sockets, but did not trace it.
