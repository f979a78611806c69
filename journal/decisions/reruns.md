# A transaction run again under its old ID

*2027-01-04 · transactions · current*

**Problem.** While testing moves we ran a committed transaction again, with the same session and number, through another
router, after its range had moved. It applied twice. No driver does this by itself, but a proxy that replays requests could,
and MongoDB refuses it.

**When it happened.** Each group refuses a number that its own ledger has settled, and nothing else does: a router knows only
the transactions that it ran. A move [passed on](late-copies.md) each live session's highest number and its receipts. That
stopped every *lower* number. But the recipient learned that the highest had committed only from its receipts, and a
transaction has none. Looking further, we found these:

- A transaction that committed during the copy did not put its session among the changes to send.
- A transaction did not record its collections' names. So its session was left behind by a drop, and by a move that
  [sends only its own collection's sessions](growing-at-the-peak.md). That shortcut loses no receipt: each such move takes all
  that its collection needs, relies on no other move, and is never counted as a full copy. We kept it.
- Refusals were never passed on, and a status that a recovery token settled was known only to the token's groups.
- A retryable write could take the number of a committed transaction, even in the same group.
- With no move at all, a second run commits if it writes only to groups that the first did not.

**Options.** They were weighed and not timed.

1. *A home group for each session*, which votes on all its transactions. It closes every case, and makes nearly every commit
   in one group a commit in two.
2. *Move every session's ledger with a range.* Status is permanent, so that is every session that the donor has ever seen.
   Fifteen thousand once made a move of one document take 5 s.
3. *Turn away a transaction whose cluster time is old*, as with retryable writes. A deliberate second run carries a new
   time, and an honest client that had been idle would lose a transaction.
4. *Let fates travel with the live sessions*, which move anyway.

**Chosen: 4.** A session's summary now says that its highest number has committed, and which later ones were refused. The
recipient sets the same bits. It records a commit and not a refusal, because a refusal tells the driver to run the work again
under a new number. An ordinary commit gains no message and no row. A status query with a token also tells the other groups,
and waits up to 0.2 s for them.

A handover waits for the sessions that wrote to its range, but not for refusals that arrive during its pause. Anyone can cause
those by asking for a status, and a stream of them would keep the range from ever moving.

**That left four cases** in which a second run could commit, which [seats](one-fate.md) have since closed. Each of
the seven tests in `router/reruns.rs` failed before the change. The simulator's clients never started a number twice, which is why
no seed had found this.
