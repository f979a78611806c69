# A removed donor seemed to have kept its range

*2027-01-05 · sharding · fixed*

**How it showed.** Found by reading, and staged in a test. A router was paused as it asked a donor how its turn had ended. The range was handed over, the donor
was removed and stopped, and word of the handover to the recipient was held up. The router went on, and then every read found the range empty.

**Cause.** What stands in for a removed group agrees to any definition, here to the one in which the turn is missed. The router took that for the donor's final
choice, and gave it to the recipient before the catalog could refuse it. The recipient then held another definition than the catalog's, under the same version.

**Fix.** Such an answer is shared with nobody, and no route is worked out from it, until the catalog has stored it (`router/src/reshape/moves.rs`). A closed
group hands nothing over, so a turn that the catalog still shows after its donor's removal has indeed been missed.

**Test.** `a_paused_router_takes_no_choice_from_a_donor_that_has_been_removed`, in `crates/router/tests/router/changes.rs`. And `a_closed_group_refuses_to_hand_over`, in `crates/shard/tests/shard/moves.rs`, which is given a placement without the refusal.

**Cost.** None.

## Independent check

By reading only. A removal that ends between the answer and the test for a guess errs towards sharing nothing, and a group closes only once it owns nothing, so its refusal strands no range. Nothing was found.
