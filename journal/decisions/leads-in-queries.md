# Leads in queries, and what came of each

*2027-01-09 · queries · current*

They are from independent checks, and were tried on 2027-01-09, on real processes beside MongoDB 8.3 unless a verdict says "by reading". The verdicts are model-labelled. Each fix has its own page.

| Lead | Verdict |
|---|---|
| `$top` by `at.0` differs from MongoDB | A regression. Fixed |
| `min` with a wildcard or text hint runs on `_id` | A regression. Fixed |
| A cursor's `maxTimeMS` is unheeded when a write drains it | Real. Fixed |
| `$geoNear` ignores the third number of `near` | Real. Fixed |
| 50,000 `$unionWith` stages are not refused quickly | Real, if they name different collections: 10 s. Fixed. Nested as 100 of 500 they are lawful, and answered in 20 s |
| A sort of long collated text takes six budgets in one step | True, and left: 9 MB of "D" under `hu` took 1 s a document. The manual's limits allow that second. The collator cannot be interrupted, so the only other answer is to refuse what 0.3.0 sorted |
| A view that joins itself is created, and fails when read (232) | Left. It is so with no variable too, and `test_reports.py` expects it. MongoDB refuses it at once (5). No read answers wrongly |
| An index takes `[null, null]` | True, and left. MongoDB refuses it. Such a document has no place, and refusing it would strand those that 0.3.0 stored |
| Many documents at one point take quadratic time | True, and left: 0.7, 2.1 and 8.8 s for 25,000, 50,000 and 100,000. The counts were right, and the manual says so |
| A slow polygon in a validator or a partial filter | Not seen: a star of 15,000 vertices took 0.6 s to define, where MongoDB took 18 and 66 s |
| 14,000 vertices cannot be stored | Fixed before: 15,000 were stored and found |
| Archives of version 2 indexes | Not tried |
| Version 2's keys are not pinned | Fixed before: `library_keys.txt` has `text-2` |
| A deferred update skips the index that `$near` needs | Fixed before, by reading: only a plain filter is deferred |
| A conversion to unique fails with 64 indexes | Fixed before |
| `collMod` says ok to a unique index that may yet fail | Not seen: with duplicates it gave 359. No race was staged |
| One `$merge` makes `oslo` and `OSLO` | Fixed before |
| `{_id: 1}` is accepted as a unique shard key under a collation | As the manual says: shard keys are compared by their bytes, and such `_id`s are twins |
| A collated time series cannot be sharded | Fixed before |
| A permit lets `system.views` be created | True, and left; tried without logins. It is an ordinary collection, which defines no view, and a restore may need the name |
| A stream that resumes inside a split event joins two lookups | Fixed before, by reading: its token has a digest |
| A stream that is far behind ignores its wait, or never passes a slow page | Fixed by bd7acd5a, by reading |
| A capped position is used again after a restore | Fixed by 573b273c, by reading |
| An aborted transaction with a large validator stops routers | Not seen, in a listing or when a view took the name |
| A restore invalidates a stream of its database | By reading, as the manual says of any rename from another database. It now names a restore too |
| A tailable cursor that was opened empty gets 136 if the first document is deleted | True, and left: it has missed a document, and cannot tell why. MongoDB keeps no such cursor open |
| `stepDownPrimary` says that a group has no primary, just after the cluster starts | Seen again, through the second router, while the first took it. It is not fixed. By reading, `step_down` goes by one survey. The refusal changes nothing |
