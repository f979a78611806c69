# A late rename loses writes after a switch was given up

*2027-01-10 · sharding · fixed*

**Found by** the independent check of shard keys' fixes, 2027-01-10.

**How it showed.** The rename was held on a stalled link, and the operator recovered as the manual said. It then replaced the reopened collection, and 10 of 20 acknowledged inserts were gone.

**Cause.** The manual reopened the collection before it dropped the copy. Only that drop settles a rename whose outcome is unknown.

**Fix.** The manual drops the copy first, and gives the next copy another name, so that a late rename has nothing to move. The server is unchanged: it cannot tell such a rename from any other with `dropTarget`, so an operator who reopens first is still at risk.

**Test.** `test_a_switch_can_be_given_up`, which takes its order from the page, and the script.
