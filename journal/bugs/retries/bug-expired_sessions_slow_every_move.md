# Every session that had ever written made moves slower

*2027-01-05 · retries · fixed*

**How it showed.** After 20,000 sessions had expired, a move of one document took over a second in place of a tenth.

**Cause.** [A retry with a fresh time](bug-expired_retry_applies_twice.md) is stopped only by its session's row, so moves carried all such rows.

**Why the rows cannot go.** That retry is, byte for byte, what a new session could send as its first write. Only a record of the session tells
them apart, and the group that gets the write must either hold that record or ask for it. Asking would make the first write of each
session in each group need other groups. So every group holds it, and the only choice is when it is sent.

**Fix.** It is sent once, in the background. When receipts expire, their group notes the write as unpublished. Every four minutes or so each router
lists those, has every group bar them, and then clears the notes (`router/src/write/receipts.rs`). A move, a rename or a new collection
carries only the live sessions and the unpublished. A group that joins is listed first and then given all of an elder's, and a router
reads the list of groups again before it clears a note, so one or the other reaches it.

**Tests.** `a_move_carries_no_session_that_expired_long_ago_and_its_recipient_still_refuses_them` and
`a_move_carries_the_expired_sessions_that_some_group_has_not_been_told_of`, in `router/receipts.rs`.

**Cost.** Three new messages and a new kind of row. A session that ends with a retryable write leaves a row of about 40 bytes in every group, for good,
where before it reached only those that ranges moved to. `addShard` copies them all, 200 to a request, and an elder's live sessions too.
While a listed group is down or its disk is full, nothing is published, and moves carry what has expired meanwhile. The script's move takes
0.01 s before and after. Nothing else was measured.

**An independent check** only read how a bar meets live receipts, prepared transactions and a group that is joining. It found no way to apply a write twice, or to bar one that may still be retried.

**It showed again** once moves shared feeds, whose end the script's faster expiry did not hasten; see [that run](../../reviews/scripts-after-the-restructuring.md).
