# The third hunt: replicas, logs and stores

*2027-01-05 · testing · record*

This round's changes to `replica`, `storage`, `rocks` and `node` were read for any path on which the last copy of an acknowledged write goes.
That found [three bugs after a vouching](../bugs/transactions/bug-given_up_writes_come_back_by_a_copy.md). Staging a starved cluster found [two needless handovers](../bugs/replication/bug-equally_starved_members_pass_the_lead_around.md).

These suspicions were dismissed, by reading:

| Suspicion | Why not |
|---|---|
| Two members discard their stores, each on the other's word | One that needs a copy gives no assurance, and an answer counts only for a question asked since the need arose, in the same term. |
| A member with writes that were given up assures another, before it knows | It learns from the first append, a round trip after the first heartbeat. The asker keeps its log, and the primary its store. |
| After discarding its store, a member trims the log that it now rests on | Nothing is trimmed or scrubbed while a store is needed. |
| A crash while a store is discarded leaves half of it | It is renamed, and the rename synced, before any file goes. |
| A copy replaces a store and then does not open | It is opened first, and its table files' checksums are checked as they are served. |
| Keeping no log for a full member drops an entry that no store has | Every limit in `trim_log` is at most what the member's own store has flushed. |
| The scrub takes a passing read error for damage, and drops the only copy | It drops only what is flushed, and reports damage only in what is applied. |
| The scrub meets a frame half written, or a segment that has been reused | It reads only closed segments, by their sync numbers, and begins afresh in each. |
| A replaced primary counts its own sync for the entry that shuts it out | It does not while it leads; and one elected later counts nothing before its first entry, which comes after. |
| A member that is turned out by a rival disk erases its own | It erases only its mark. Its log and store stay, and its report still names its end. |
| The mark is stored after a promise has left | Held messages are released after `mark_sync`, and not at all if that fails. |
| Two long keys share a stored form | The hash is SHA-256. A store's own keys are never hashed. |
| A relay's word that it is full outlives it, or keeps the event loop busy | The hearer forgets it within a second, and it is sent only when it changes or four times a second. |
