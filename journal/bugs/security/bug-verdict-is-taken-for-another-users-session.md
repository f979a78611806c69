# A verdict was taken for another user's session

*2027-01-05 · security · fixed*

**How it showed.** With logins, a session made a retryable write to a missing collection, and `g0` was removed. From then on `transactionStatus` gave `Unauthorized` for that session's aborted numbers: "this session may be another user's".

**Cause.** The catalog's group keeps [a session's verdicts](../retries/bug-paused_refusal_disagrees_with_a_miss.md) and a removed group's ledger under names that are made from the session's. The mask for verdicts differed from that for `g0` only in its last bit,
which is in the user's tag. So the verdicts looked like a namesake that had committed in `g0`.

**Fix.** Verdicts take the mask of the catalog's own group, which is never removed (`shadow_of`, in `router/src/write/missing.rs`).

**Test.** `a_verdict_is_not_taken_for_another_users_session_in_a_removed_group`, in `router/receipts.rs`. It fails without the fix.

**Cost.** None. No release had the other mask.

**Independent check, by reading only.** It found no fault: the mask is one that no removable group has, it differs from theirs above the tag, and no two sessions share a shadow.
