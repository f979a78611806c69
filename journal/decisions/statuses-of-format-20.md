# Migrating from formats 2, 20 and 29

*2027-01-08 · backups · current*

**Problem.** The way out of format 20 was a backup and a restore, and its backups have no outcomes. Every earlier transaction then gave `OutcomeUnknown`, although a status is promised for good.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Open format 20 in place | Every kind of row, nine formats back, would need a converter, for the sake of one release. |
| Patch the old release to list its ledgers | Operators would have to upgrade twice. |
| Read the stopped nodes | Chosen. Four kinds of row matter, and the result goes in as a later backup's outcomes would. |

**What made it more than a scan.**

- The store has no write-ahead log of its own, so the latest statuses are only in the replication log. Today's reader refuses that format, and must go on doing so, so `format_20/log.rs` is a small one of its own.
- A log does not say how much of it is majority-committed. Any two members include one that has every committed entry, so two that agree are enough, and one is refused.
- With logins, format 20 hashed a session's ID under a key of its user's, and put the user's tag first. Today one key serves all, and the tag is last. The hash cannot be undone, so a restored naming may now have a `prefix`, and there is one for each user.
  That costs a lookup for each of them. A dropped user's naming is made when a question names them, from the old secret.
  At first the operator had to name them, which gave wrong answers (`journal/reviews/check-of-operations.md`).
- A number has no time. A session that was used after the backup's time is loaded as possible, not certain.

**Another cluster's files** were at first accepted, and the backup's commits then read as `aborted`. A backup of that format names no cluster, so the files now carry evidence (`format_20/evidence.rs`).

| Evidence | Verdict |
|---|---|
| Collections' names and definitions | Not used alone: staging and production have the same. |
| The signing key | It is not in the backup. |
| Users' salts | Used: one that has not changed since the backup must be in it. But a cluster may have no users, and a restored copy has the same. |
| A count and a sum of hashes for each collection | Used, and exact, unless the collection was written after the backup or has orphans. Then the store must have at least as many, if none expire. |
| The 64 latest and 64 oldest documents of each collection in each group | Used, for those cases: each that is older than the backup must be in it. |

No evidence at all is a refusal too. The price is that `read` scans the whole store and `load` the whole backup, and that a deletion after the backup looks like another cluster.
What remains is a twin with the same documents and users, or one that differs only outside the samples of a collection that was written after the backup.

**Checked** on clusters that the real builds made: 560 transactions, with and without logins, of a dropped user, and through a group that was then removed, keep their statuses, and again after a further backup and restore.
Format 2's backup restores whole. Its statuses are not carried.

**Format 29** opens in place. `scripts/drill format-upgrade --old BINARY` killed f7cc7526 under the main job with 300 prepares held, and then killed the new build four times, when 1, 5, 7 and 8 of the 12 stores bore the new format.
The next start had settled them all in 0.65 s, each with the right fate, and the job, which ran throughout, had no failure and a clean audit. That was 52,000 documents, on a shared machine.
