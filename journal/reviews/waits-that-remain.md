# The waits that remain under promise 5

*2027-01-05 · transactions · record*

The rule: a request waits for a group only if it needs data that the group owns, or a document that a transaction prepared with that group
has written. A transaction may also need a majority of its ID's seats. This page sorts every exception under
[promise 5](../../docs/reference/guarantees.md#5-an-election-takes-under-10-seconds-and-other-groups-keep-serving) by that rule. An [independent check](#independent-check) is at the end.

*Needed* means that the rule allows the wait. Nearly any such wait could be ended by keeping the fact in a majority of three groups, at the price of
a second replication round. The brief does not ask that of documents, so it is not asked here of any other fact that has one owner.

| The wait | Verdict |
|---|---|
| An unprepared transaction is run again; a group needs two members | Needed: both are the electing group's own |
| A request that stopped a primary, hit a bug, or cannot be decoded; the limits on one document's work and on prepared writes | Errors and limits, which wait for no other group |
| A prepared transaction's documents | Needed; [argued before](../decisions/unavoidable.md#a-prepared-transactions-documents-wait-while-another-of-its-groups-elects) |
| Three keepers of a global index | [Unavoidable](../decisions/lost-keepers.md#why-some-case-must-remain) |
| [Three of five seats, and a moving seat](#seats) | Needed |
| [A router that has lost only some groups](#a-router-that-has-lost-only-some-groups) | Needed |
| [A silent client's locks](#a-silent-clients-locks) | Unavoidable, and no wait for a group |
| [The range whose handover only its donor knows of](#the-end-of-a-move) | Unavoidable. The recipient's other ranges are [fixed](../bugs/sharding/bug-recipient_waits_for_its_donor.md) |
| [Changing collections, and a missing one](#the-catalog) | Needed |
| [A view while it changes](#a-view-while-it-changes) | Needed. That it could last for half an hour, or for good, is [fixed](../bugs/catalog/bug-view_left_without_its_sponsor.md) |
| [A change to a view, for the groups of its collection](#a-view-without-the-catalog-or-its-sponsor) | Unavoidable, if reads in each are to go on without the others. That they did not is [fixed](../bugs/catalog/bug-view_waits_for_the_catalog_and_its_sponsor.md) |
| [Listing a collection that a transaction has just made](#a-collection-that-a-transaction-has-just-made) | Needed |
| [A retryable write under a dropped name](#receipts), or with a filter that leaves several groups open | Needed |
| [After a group was lost, or the catalog vouched for](#after-lost-disks) | Outside the fault model. Two of them, a successor's need of the catalog and a vouched group's silence on views, were avoidable, and are fixed |
| [In a restored cluster](#a-restored-cluster) | Needed while a router starts. That it lasted for good past two million sessions is [fixed](../bugs/backups/bug-many-restored-sessions-wait-for-the-catalog.md) |
| A retryable write's half second for its seats; a slow primary's five seconds more; a join for a slow group; a rename for a drain; a move, a drop or a tally for a prepared transaction | [Each is the cost of a fix](exceptions-added.md#waits) |
| A join too large to hold back, for a group that it does not read | [Fixed](../bugs/transactions/bug-large_join_waits_for_unrelated_group.md) |
| The same, for a stranded write that it does not read | [Fixed](../bugs/transactions/bug-large_join_waits_for_a_stranded_write.md) |
| A filter that can match no key, and a refused insert | [Fixed](../bugs/queries/bug-empty_filter_waits_for_one_group.md) |
| A write that gives its key in `$expr`, or whose filter is malformed | [Fixed](../bugs/transactions/bug-write_by_expr_waits_for_unrelated_group.md) |
| A stale route to a range's former owner, which was not listed | [Fixed](../bugs/sharding/bug-stale_route_waits_for_a_former_owner.md) |
| A rename that loses one of its groups | [Fixed](../bugs/catalog/bug-rename_waits_for_a_group_that_fails_late.md). One that loses the catalog is a transaction prepared with it, as [a view's change](#a-view-while-it-changes) is |
| [Other writes under a dropped name](#avoidable-and-open) | **Avoidable, and open** |
| [A move, for a pin in another range](#avoidable-and-open) | **Avoidable, and open** |

## Seats

Two runs of one ID that hear from no common seat can both commit, against promise 4, so [a majority is needed](../decisions/one-fate.md#what-it-costs). A seat that moves is
closed in its donor before it opens in its recipient. The recipient cannot rule sooner: a claim that the donor granted just before it closed looks, until the
last row has come, like one that was never made, and to grant a rival makes a second majority.

That does not tie a transaction to an election. If the donor or the recipient elects, the moving seat is one of the two that it may hold, and three are left.
If a third group does, a claim waits for the copy, which does not need that group. It takes about two seconds more if the router that carried it has died.

## A router that has lost only some groups

It reaches no member of G. In one story G is down for everyone. In the other only this router's links are cut. If it sends its clients away, then in the first
story every router does, and the healthy groups stop serving, against promise 5. So it keeps them. Only requests for G's own data wait, and after 30 s a driver
retries them elsewhere. Asking another router would tell the stories apart, but not end the wait: if each router lacks a different group, clients have nowhere better
to go. Only passing requests from router to router would, which is a feature. No group is electing in that story, and G serves whoever reaches it.

## A silent client's locks

The client has written a document in a transaction, and says no more. In one story it is dead. In the other it is working out its next statement. Its router sees
the same in both, since a closed connection means nothing: a session may go on over another. To let a rival write while the transaction may still commit loses an
update, against promise 2. To abort it is safe, but whatever the limit, a client that thinks for longer then never commits on a wanted document. So there is a limit, and
a wait as long. It is MongoDB's, 60 s, which applications are written for. Every group has its primary meanwhile. A transaction that is silent
*because* of an election is known to its router, and loses its locks at once.

## The end of a move

The donor has paused the range, its router has died, and the donor has lost its primary. In one story its log has the handover. In the other it has not, and its
next primary will go on as the owner, perhaps after writes that the recipient lacks. The recipient and the catalog hold the same in both. If the recipient serves
the range, then in the second story its acknowledged writes are lost, against promise 1. Some one step must decide a move, and whoever takes it can fall silent just after.
Until another group has heard of it, the range is the donor's.

## The catalog

Which names exist is the catalog's data. A router that finds a name in no group cannot tell a missing collection from one whose creation has just been acknowledged, or whose group is silent
too. To answer "no such collection" in the second story breaks promise 3. Two changes of one name that no one place had ordered could both succeed.
A snapshot from before a view's last change needs a definition that only the catalog has kept.

## A view while it changes

A change first has the sponsors drop its token, and then stores the new definition in the catalog. Say that the catalog falls silent between the two, as they see it.
In one story it stored nothing. In the other it stored the change, and a client has read the view by it. The old definition breaks promise 3 in the second story, and the
new one shows, in the first, a change that never happens. It is a transaction prepared with the catalog, and the definition is its document. If its router dies, another settles it within about 30 s.
Nor can either group change the view alone, or the other could not answer for it.

## A view without the catalog or its sponsor

**Some group must be able to hold up either a view's reads or its changes.** Say that a read in G is answered within 2.5 s though every other group is silent, and that a change is acknowledged within 2.5 s though G is.
Cut G and one router off from the rest, which cannot tell that from an election in G. Change the view on their side, and then read it through that router. The router and G see just what they would if the rest were
down and nothing had changed, so they answer by the old definition, against promise 3. That takes 5 s and good clocks, so no lease helps: one that outlasts an election makes a change wait as long.
The same story shows that every set of groups that is enough for a read must share one with every set that is enough for a change. A change always needs the catalog, which leaves these choices:

| Who vouches | Reads wait if these are down | Changes wait for the catalog, or for |
|---|---|---|
| The catalog alone | The catalog | Nothing else |
| One sponsor, as before | The catalog and the sponsor | The sponsor |
| Two of three sponsors | The catalog and two of them | Two of them at once |
| The owners of its collection, as now | None but their own | Any one of those owners |

The chaos drill's `others-serve` asks for the last row, since a round may strike the catalog and all the data groups but one. This page once took that row to mean every group in the cluster, and so the rule to be unfair.
But a read of a view always reads in some owner of the collection beneath it, so those are enough. A change to the view then waits for the groups that a `collMod` or a `createIndexes` of that collection waits for, and reads go on meanwhile.

Two small waits are left. A group that has just gained its first range of the collection is no sponsor for up to 30 s, so a read there needs the catalog or any one earlier sponsor.
And a change waits for a sponsor that has given all its ranges away, or that was picked before the collection existed: routers may still ask that one, so it must drop the token first.

## A collection that a transaction has just made

It exists if its group has committed a write to it, and that group is silent. In one story the transaction committed, and its client was told. In the other it aborted.
The catalog holds the same in both. To leave the collection out breaks promise 3 in the first, and to list it shows an aborted transaction's effect in the second, against promise 2.
If the catalog voted in such commits, the listing would wait for the same group, as for any prepared document. The balancer tells the catalog within a round, about a second.

## Receipts

A retryable write arrives under a name whose last collection was in G, and G is silent. In one story it is a first try. In the other it ran in G before the drop, and its reply was lost.
Drivers do not mark a retry. To run it applies it twice in the second story, and to say that it ran loses it in the first. The receipt was written with the document, and is G's data, for as long as a
retry may come. The same goes for the one group that took the receipts of misses during an earlier election.

Two copies of a write whose filter leaves several groups open may each find a different document. Unless they meet in one group, both apply. So the receipt's group is needed, and it is one that the filter could match in.
If only `$$NOW` narrows the filter, or the shard key is an `_id` that the router must make, copies differ in where they could go, and that group is any of the collection's.

## After lost disks

These follow an operator's word that acknowledged writes are lost, which takes two bad disks in one group.

A group that was formed again is offered a route from before then. In one story the route is current. In the other its predecessor had given the range away. It is empty in both, and
to take a write in the second loses that write, against promise 1. Only the catalog still knows, so each router [asks it once for each such collection](../bugs/sharding/bug-successor_serves_a_stale_route.md).

A retryable write arrives, for any group. In one story it ran before the loss, and its receipt is gone. In the other it is new. Only [the old numbers](../bugs/lost-groups/bug-retry_applies_twice_once_its_receipt_is_lost.md) tell, and the catalog owns them, so it is that ID's arbiter.
A router reads them once: as it starts, when it needs the catalog anyway, or within about a second of the operator's command.
A route whose receipts have been passed on since a loss may follow one that the router has not heard of. So a retryable write by it, or a plain one that has been turned away, waits until the router has [listed the groups since it got that route](../bugs/lost-groups/bug-cut_off_router_counts_forgotten_losses.md).

A catalog that was vouched for may have forgotten a collection. A group's copy of that collection's entry looks like any other, and a write that follows it goes where no other router will look. So a router's
first use of a name asks the catalog, until the copies have been [renewed](../bugs/catalog/bug-forgotten-collection-comes-back.md).

The first, a successor's need of the catalog, need not last for good: a pass that told it what the catalog knows, and fenced off the changes that were under way, could end it. It has since been [fixed in another way](../bugs/catalog/bug-successor_needs_the_catalog_for_good.md).

A data group that was vouched for may have forgotten that it dropped a view's token, so it [never again speaks for a view](../bugs/catalog/bug-view_waits_for_the_catalog_and_its_sponsor.md#independent-check). A read there needs the catalog or another sponsor.
That need not last for good either, if the catalog noted which tokens were drawn since. It has since been [fixed](../bugs/lost-groups/bug-vouched_group_never_speaks_for_a_view.md).

## A restored cluster

A numbered write arrives. In one story its session had passed that number in the backup, and to run it breaks promise 4. In the other it is new. Only the restored outcomes tell, and the catalog owns them, so it is that ID's arbiter.
A router loads them as it starts, when it needs the catalog anyway, or as the restore ends.

## Avoidable, and open

No two stories excuse these. Each one's fix changes a protocol that guards against a wrong answer. The first was [built, and left out](../bugs/catalog/bug-dropped_name_waits_for_its_old_group.md), since a retry could then apply twice after a loss.
Two more [follow lost disks](#after-lost-disks), and have tests in place of scripts.

| Script | What would end the wait |
|---|---|
| [`dropped_name_waits_for_its_old_group`](../../tests/bugs/catalog/dropped_name_waits_for_its_old_group.py) | The new collection's entry names the old groups, and only writes that may be repeats wait until their receipts have been passed on. So must every move, rename, drop and removal. |
| [`move_waits_for_a_pin_in_another_range`](../../tests/bugs/sharding/move_waits_for_a_pin_in_another_range.py) | A pin now holds only the shard keys that its read covered, but a new primary does not know them. The prepare record would have to. |

## The ten seconds in the chaos drill

`ten-seconds` was not applied to a full primary, a primary cut from the routers, or a lossy group, and most of those faults ended within ten seconds anyway. Each now lasts 11 to 12 s, with no excuse.
These are the longest silences of a probe in one run of 200 s, with seed 1, at a200c8f:

| Fault | Times dealt to a data group | Longest silence |
|---|--:|--:|
| A full primary | 7 | 0.3 s |
| A primary cut from the routers | 8 | 1.2 s |
| 10% of packets lost, on every link of the group | 3 | 2.3 s |
| 30% lost, on every link | 5 | 12.7 s: the whole fault |

So that run failed, and **the last case keeps the excuse that it had**. The bound is on an election, between two members that are in touch. Here half of all round trips fail between any two of them, and between each and
every router, so no choice of primary is better than another. TCP doubles its wait from 200 ms with each loss, and holds up all that follows, so no time bounds one message. The group's ten seconds start when the loss ends.
If only the primary's links lose 30%, an election does help, and `--grey` holds that to the bound.
With that one excuse, and with the fixes above, the same seed broke no rule.

## Independent check

Each argument was read against the code. None of the two-story arguments was found wrong.

| Section | Verdict |
|---|---|
| The table | **It missed two waits.** A view waited for a catalog that was only slow, which is [fixed](../bugs/catalog/bug-views-wait-for-a-slow-catalog.md), and [waited](#a-view-without-the-catalog-or-its-sponsor) if its sponsor was down too, which is [fixed](../bugs/catalog/bug-view_waits_for_the_catalog_and_its_sponsor.md) as well. |
| Seats; a silent client; a router that has lost some groups; the end of a move; the catalog; a new collection; lost disks | They hold. |
| A view while it changes | It holds. The 30 s count only while the catalog and the sponsor have primaries. |
| Receipts | It holds. The seats cannot show that a write is a first try, since an earlier copy may have gone on without them. But not only drivers repeat: [a router does too](../bugs/retries/bug-plain-write-applies-twice-across-sharding.md), so a write that is not retryable needs the same groups once it has been sent. |
| A restored cluster | True. The wait past two million sessions was a bug by this page's own rule, and is now [fixed](../bugs/backups/bug-many-restored-sessions-wait-for-the-catalog.md). |
| `$expr` | Avoidable, as it said, and now [fixed](../bugs/transactions/bug-write_by_expr_waits_for_unrelated_group.md). |
| A dropped name | Avoidable, but the remedy was understated, and has been corrected. Today a collection has its name's receipts before it exists, and every change that passes receipts on rests on that. One that forgot the debt would apply a retry twice. Drivers retry writes by default, so few requests would gain. It has since been [built, and left out](../bugs/catalog/bug-dropped_name_waits_for_its_old_group.md). |
| The ten seconds | The measurements were not repeated. "No two members are in touch" says too much: they are, at times. But every choice of primary is as bad, so the excuse is sound. |
