# A refusal was called final though a group had not stored it

*2027-01-05 · retries · fixed*

**How it showed.** In a check of [the receipts of refusals](../catalog/bug-write_refused_for_a_view_runs_later.md). A retryable insert was refused for a view, in `writeErrors`. The view was dropped, a collection was made in a group that
lacked the receipt, and a late copy ran.

**Cause.** Two ways. A full group's error ranked the same as the refusal, so the first group's answer won. And a retry took one group's receipt to mean that every group had it, though the first copy had met a full group, or lost its router half way.

**Fix.** A full disk outranks every miss and refusal, so the whole command fails, with the label for a retry. A miss or an error that is recalled from a group which the name's entry does not list is given to every group again before it is repeated.

**Tests.** `a_refusal_that_a_full_group_could_not_store_is_not_final` and `a_refusal_that_its_router_left_in_only_some_groups_is_given_to_the_rest_before_it_is_repeated`, in `router/receipts.rs`. Both fail without it.

**Cost.** While any group is full, a retryable write to a view gets `OutOfDiskSpace`, as one to a missing collection does. The repeat of a refusal asks every group.

## Independent check

**It left one way open, which is mended.** A refusal that was recalled from a group which the entry *does* list was repeated at once. But a paused router that was making the name's next collection could have taken that group's receipts
already, and a late copy then ran. Now every recalled miss or refusal is stored again before it is repeated, at the cost of the first. `a_refusal_that_one_listed_group_has_is_not_final_while_the_name_is_being_used_again` fails without that.
A second check, by reading alone, found that this holds. Recalled verdicts are never empty, and storing them gives no result only if the name or the list of groups has changed, so it cannot spin.
They are only misses and refusals, so nothing runs, and a real collection's receipt still outranks them. A repeat now needs the catalog's group to have room, unless that group has the verdict already.

Otherwise it holds. Each half was taken out, and a test failed. A full disk outranked a miss before this too, so no write that used to match nothing now fails: a retryable one gets `OutOfDiskSpace` and succeeds once there is room,
and a plain one matches nothing at once (`a_miss_that_a_full_group_or_catalog_could_not_store_can_be_sent_again`). By reading, a real receipt still outranks a full disk, and a recalled verdict goes round a silent group as a miss does.
No real disk was filled.
