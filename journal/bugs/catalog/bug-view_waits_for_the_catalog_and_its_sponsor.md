# A view waited while the catalog and its sponsor were both down

*2027-01-05 · catalog · fixed*

**How it showed.** While both lacked a primary, the view could not be read in the healthy groups. The chaos drill's `others-serve` reported that with `--seed 1 --seconds 50 --faults kill_majority`.

**Cause.** Only those two could say that the view had not changed, and the sponsor was any one group.

**Fix.** Every owner of the collection beneath a view sponsors it, with one token (`router/src/ddl/views.rs`). Any of them can confirm the view, and a change has them all drop the token first.
So the group that is read can always speak for the view. The drill's rule is unchanged. [Why no choice is free](../../reviews/waits-that-remain.md#a-view-without-the-catalog-or-its-sponsor).

- The check that runs each 30 s adds the collection's new owners. A change that had read the shorter list then fails to store, and starts again.
- If only some sponsors still hold the token, that check has them drop it before it appoints others. Otherwise they would confirm the view after its next change.
- A change asks all of them before it has any drop the token, so one that waits for an election holds up no read.
- Reads tell definitions apart by their tokens, and no longer by revisions, so a new sponsor does not fail a transaction.

**Tests.** In `router/copies.rs`, `a_view_needs_only_the_group_that_it_is_read_in` fails without the fix. Each point above has a test that fails without it: `the_groups_that_its_collection_reaches_later_sponsor_it_too`,
`no_sponsor_speaks_for_a_view_that_has_changed`, `a_change_waits_only_for_the_groups_of_the_views_collection_and_holds_up_no_read` and `a_transaction_takes_no_new_sponsor_for_a_change`.
That run of the drill now breaks no rule: the view's longest silence in a healthy group was 0.6 s. On real processes a view was changed 70 times through 19 outages of up to three groups, and none of 16,411 reads was stale.
In one outage of the catalog none was answered, probably because it caught [a change half way](../../reviews/waits-that-remain.md#a-view-while-it-changes). In the rest every healthy group served.

**Cost.** To change or drop a view of a sharded collection now waits for the election of any of its groups, as a `collMod` of that collection does. It used to wait for one group, picked at random. To create one waits for none.
While the catalog is silent or slow, a read of a view asks every sponsor. Each keeps a copy of the view on disk, and is asked once in 30 s. The catalog's entry has `sponsors` in place of `sponsor`, which changes the format. Not measured.

## Independent check

**Mended: a sponsor that had been vouched for confirmed an old definition**, if its disk was from before the change. That used to take the one sponsor. Now any owner would do, for reads in the others too.
Such a group's word no longer counts (`confirmed_view`). `nor_does_one_that_has_been_vouched_for` failed before. The cost is that a view with no other sponsor waits for the catalog's elections, until its collection reaches another group. That is [an open bug](../../reviews/waits-that-remain.md#after-lost-disks).

Nothing else was found.

- `router/sponsors.rs` changes, drops and reads a view, and one on top of it, by a seed. Meanwhile routers pause and die, requests come late or twice, ranges move, the collection is dropped and renamed, and groups elect, are lost and are removed.
  In 1,000 seeds no read was stale and nothing hung. It fails within three seeds if a change or a renewal leaves the token with one sponsor.
- On real processes, through 527 changes, 84 moves and 23 pauses, none of 12,236 reads was stale. 1,037 were made while the catalog had no primary.
- `--seed 1 --seconds 50 --faults kill_majority` passed at its first run, with `others-serve` as it was.
- Restores, full disks and a vouched catalog were only read.

No listed promise is weaker. The first release changed a view with the catalog alone, but did not promise to, and its reads of a view broke P44 in each of the catalog's elections.
