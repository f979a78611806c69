# A retry that outlived its receipt applied again after a move

*2027-01-05 · retries · fixed*

**How it showed.** A client froze for longer than receipts are kept, and its range moved. Its retry was sent back for a newer
cluster time, and the next copy was applied a second time.

**Cause.** An idle session's row stayed behind when a range moved. Only the cluster time of its copies stopped them, and a
client can renew that.

**Fix.** An idle session whose last number had receipts is passed on like a live one, at moves, drops, renames, sharding and a
group's removal. The new owner marks the number as expired, and answers `TransactionTooOld`, as the old one does.

**Test.** `a_retry_with_a_fresh_time_is_refused_wherever_its_expired_write_would_now_run` in `router/receipts.rs`.

**What was left.** A retry could still run [once its dropped name was forgotten](bug-retry_after_a_name_is_forgotten_applies_twice.md), and
[moves grew slower](bug-expired_sessions_slow_every_move.md) with every such session. Both have been mended since.

**Cost.** Two new fields in the protocol, and up to 19 bytes more in such a row.

**An independent check** ran the script, and only read how expired and live receipts of one batch meet. It found no new way to apply a write twice.
It measured the slowing once, with a development build on a crowded machine: with 20,000 expired sessions, a move of a tiny range took 1.2 to 2.2 s in place of 0.1 s.
