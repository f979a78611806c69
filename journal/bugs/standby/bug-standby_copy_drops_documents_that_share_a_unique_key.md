# A standby's copy dropped documents that shared a unique key

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. After a vouching had broken a spanning index, the copy kept 10 of 20, and a switch said that nothing was lost.

**Cause.** The copy borrowed the restore's loader, which takes every `DuplicateKey` for a document sent twice, but not the restore's comparison of digests.

**Fix.** Each part is now checked by its count, digest and definition, with the restore's own functions, and a copy that differs starts afresh. A document that is refused for any key but `_id` is sent as a change, which no rule holds back, so the standby has both. The check reads the copy once more. A copy that 0.5.0 left unfinished has no digests, and is made again. Only the script stages the duplicates. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_a_copy_that_differs_from_its_source_is_not_taken`, in `tests/test_follower.py`, and `tests/bugs/standby/standby_copy_drops_documents_that_share_a_unique_key.py`.
