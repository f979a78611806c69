# Seats stayed wrong after a group had lost its disks

*2027-01-05 · lost-groups · fixed*

An independent check found all three in the router's tests. Each needs an operator who has accepted a loss of data, but each
then harmed transactions that began long after it.

| How it showed | Cause | Fix | Test in `router/tests/router/claims.rs` |
|---|---|---|---|
| After vouching for a disk from before `addShard`, two routers could both win any new ID. | The group had forgotten giving seats away, so they were open in two groups, and nothing closed them. | A ruling from the wrong group is noted as a missing one is, and the router then tells each group which seats it has not. | `a_group_that_has_forgotten_giving_seats_away_stops_ruling_for_them` |
| After `acceptDataLoss`, transactions could wait for the catalog's election. | The new group was given its seats only once a claim had missed them, and that takes the catalog. | `addShard` gives them. | `a_group_that_was_formed_again_has_its_seats_before_they_are_needed` |
| After vouching for an old disk of the catalog, `addShard` never ended. | Routers knew a later revision of the seating than the catalog, so their compare-and-set failed for ever. | A router that reads an earlier revision than it knows stores its own again. | `a_catalog_that_has_forgotten_moves_of_seats_is_reminded` |

**What is left.** A seat is open twice for about a second after the first claim that shows it. If the catalog forgets moves and
every router is restarted too, nobody can remind it; that was not tried.

**Cost.** Two more requests in `addShard`, and two to each group from a router that meets a misplaced seat, at most once a second. Not measured.

**Independent check.** By reading; nothing new was found. A group changes a seat only for a higher version, so a late restatement undoes no later move. A seat in transit is neither opened nor closed by one.
A router notes what it knows before it reads the catalog, so only a catalog that has really gone back looks older. What is left is a little wider than it says: one router that has just started
could change the seating in the second before another reminds the catalog. That was not staged.
