# Making a key escaped the work budget

**How it showed.** A 400-byte `$graphLookup` held a router's thread for 15 s, and three finds with a `min` of 300,000 tiny decimals held all
three members of a group.

**Cause.** The key of such a decimal takes 80 microseconds, since it prints all 767 digits of the nearest double. That was charged, but a charge stops
nothing unless a budget is open, and several callers had none.

**Fix.** Every public function that makes a key or compares values opens a budget, and so returns a `Result`. So do the parts of `$graphLookup`,
`$lookup` and `$group` that run between documents; the last had the same fault in merging a spilled group and in finishing its sums. A router's loops
over a client's values either share one budget (splitting an `$in`, one document of a `distinct`) or pause (`locate`, `distinct`, a backup's page,
documents that change groups). A development build now asserts that a budget is open whenever a key is made or a double is printed exactly, so a
caller that forgets fails its first test.

It takes about 3,600 such decimals in one value to spend a budget. The longest `_id` has 2,400, and a stored shard key was already held to half a budget by its listing, so old backups still restore.

**Tests.** `no_way_to_make_a_key_escapes_the_budget` and `joins_and_groups_make_their_keys_within_the_budget` in `crates/document/tests/cost.rs`,
and `test_no_command_makes_keys_without_a_budget`.

**Cost.** One spilled group with over a million distinct values in `$addToSet` may now fail with error 146, a little before its 100 MiB.
