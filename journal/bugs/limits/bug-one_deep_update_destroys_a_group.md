# One deep update destroyed a group

*2027-01-05 · limits · fixed*

**How it showed.** A `$set` of a 100-part path to JavaScript whose scope was 150 deep was acknowledged. Every member
that then read the document, or its prepare record, took its disk for damaged and waited for a copy that none would
offer.

**Cause.** Two. `Value::is_deeper_than` did not enter the scope of JavaScript, and the decoders' walk did. And a row
that had passed its checksum and did not decode was reported as `StoreError::Damaged`, though it is the same on every
member.

**Fix.** Scopes count towards every limit. `check_stored`, which every statement's result passes, now makes the
decoders' own walk with the limit of 180, so no other bug in evaluation can store what they would refuse either. A row
that a primary cannot decode is `StoreError::Undecodable`. It fails the read, write, index build, export or sweep that
met it. Elsewhere, as in a prepare record, the primary resigns and keeps its store; that group would serve again only
with a mended build, but with all its data.

**Test.** `the_scope_of_javascript_counts_towards_every_limit_on_depth` and `what_no_decoder_would_read_is_not_stored`
(document), `a_bad_row_fails_only_the_work_that_meets_it` (shard),
`a_row_that_no_member_can_decode_is_not_taken_for_damage` (replica), and
`test_deep_javascript_fails_only_its_own_request` in `tests/test_containment.py`.

**Cost.** One more walk over each document that is written, not measured. A document that is over 180 levels deep only
through scopes used to be accepted, against the documented limit; one in a backup
[is still restored](../backups/bug-first-release-backup-refused-whole.md).

**An independent check** tried some 40 ways to store or compute a deep value, at 16 depths around the limits, nested in
three ways: in updates, upserts, keys, shared increments, pipelines, `$out`, `$merge`, indexes, validators, views and
users, the statements also in transactions. It then killed each primary, drained a group, and backed up and restored.
Nothing was undecodable. It only read the handling of a row that is. It found that [older backups were refused
whole](../backups/bug-first-release-backup-refused-whole.md).
