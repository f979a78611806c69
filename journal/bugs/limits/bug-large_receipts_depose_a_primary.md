# Large receipts deposed a primary

*2027-01-05 · limits · fixed*

**How it showed.** A user with `readWrite` sent 1,000 retryable `findAndModify` commands that returned one document of 15 MiB, each in a session of its own, and then renamed one empty collection over another.
The group had 9 elections. [The script](../../../tests/bugs/limits/large_receipts_depose_a_primary.py) shows it. With 200 sessions and a move there was none.

**Cause.** A session's row holds its last receipt. `sessions_from` passed over up to 2,000 rows in a turn, whatever their size. Renames, moves and the sweep of idle sessions all use it.

**Fix.** A row counts by its bytes too, so a turn passes over about 16 MiB, and that counts as effort.

**Test.** `sessions_that_hold_large_documents_are_passed_over_a_few_to_a_page`, in `shard/effort.rs`, fails without it.

**Cost.** Such sessions take more pages. Rows under 8 KiB count as before. No format changes.

The script saw no election in its one run with the fix.

## Independent check

**Verdict: safe.** Its test fails without it. By reading, a page always passes its first row and ends at one that it has not looked at, and a rename, a move and the sweep all go on after an empty page.
`short_pages_of_sessions_leave_none_out` lists large and small sessions together. With three rows to a page, the simulator passed 1,000 seeds. The script was not run again.
