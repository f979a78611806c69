# A handover was undone when its donor was lost

*2027-01-05 · lost-groups · fixed*

**How it showed.** An independent check moved a collection from `g0` to `g1` while the catalog elected. `g1` was given the donor's choice, and acknowledged
an insert. The move's router died, and `g0` was wiped, formed again and its loss accepted. The collection was then back in `g0`, and empty, though `g1` had all
of it and had lost nothing.

**Cause.** [A recipient serves by the donor's choice](../replication/bug-catalog_election_stalls_healthy_groups.md) before the catalog has recorded it. Whoever records it later asks
the donor, and a successor says that the turn was missed.

**Fix.** Before a successor is listed, each turn of its predecessor's is settled on the recipient's word (`router/src/ddl/groups.rs`).

**Tests.** `a_handover_that_only_its_recipient_knows_of_outlives_the_loss_of_its_donor`, in `crates/router/tests/router/foundings.rs`, found 2 documents of 13 without the fix.
The next one loses the donor at every step of a move.

**Cost.** Accepting a group's loss reads the catalog's entries once more, and needs the recipient of any such turn.

**Limits.** If the recipient had not been given the choice, the range is lost with its donor, as at any earlier step.

## Independent check

A router that was paused with the donor's choice in hand could store it between the recipient's word and the record of that. The catalog then gave the range to a recipient
that held the same version without it, and **an insert was acknowledged there and lost**. Now the acceptance takes the move's next leg before it asks the recipient, and a router whose leg
has been taken stores nothing. `a_lost_donors_choice_is_not_recorded_against_its_recipients_word` wakes the router at every step of the acceptance, and failed before.

A second check, by reading only, found nothing. With no group lost, a move takes its next leg only after its turn has ended, so no router is wrongly kept from storing a choice.
