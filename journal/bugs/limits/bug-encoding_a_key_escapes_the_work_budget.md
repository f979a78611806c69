# Making a key escaped the work budget

*2027-01-05 · limits · fixed*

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

**Independent check.** Thirty commands were run on documents whose shard key or `_id` held 1,000 such decimals, which is within the budget. Seven
deposed a primary, and one commit then deposed each successor for minutes. A budget bounds one key, but an update makes its document's a dozen times,
and a commit made all of its documents' without counting them.

So the key is now cheap: the decimal is compared with its double as two whole numbers, and nothing is printed. Its bytes are the same, and so is its
charge, and with that what can be stored. A commit also counts this work towards its turn. None of the thirty now takes two seconds or causes an election.
The tests are `the_double_below_a_decimal_is_the_one_that_printing_finds`, the script `costly_shard_keys_depose_a_primary` and
`a_commit_counts_the_work_of_making_its_shard_keys`.

**Stored keys.** A later check compared the new `floor_double` with the old for three million decimals, random and beside doubles of every size. All were the same.
