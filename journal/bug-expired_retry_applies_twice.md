# A retry that outlived its receipt applied again after a move

**How it showed.** A client froze for longer than receipts are kept, and its range moved. Its retry was sent back for a newer
cluster time, and the next copy was applied a second time.

**Cause.** An idle session's row stayed behind when a range moved. Only the cluster time of its copies stopped them, and a
client can renew that.

**Fix.** An idle session whose last number had receipts is passed on like a live one, at moves, drops, renames, sharding and a
group's removal. The new owner marks the number as expired, and answers `TransactionTooOld`, as the old one does.

**Test.** `a_retry_with_a_fresh_time_is_refused_wherever_its_expired_write_would_now_run` in `router/receipts.rs`.

**What is left.** The catalog lets a dropped name's entry go after 60 to 90 minutes, and then nobody knows which groups held it.
A retry that is first sent after that, with a fresh time, can run in a new collection of that name, in another group. Drivers must
retry within 30 minutes. Closing this would make every new collection wait for every group.

**Cost.** Two new fields in the protocol, and up to 19 bytes more in such a row. Those rows are never deleted. The first move to a
group in each half hour sends them all, 200 to a parcel, and a change to a name that passes on receipts reads them all, 2,000 to a
request. So both take longer as a cluster sees more sessions, and the rows spread to more groups. Not measured.

**An independent check** ran the script, and only read how expired and live receipts of one batch meet. It found no new way to apply a write twice.
What is left is shown by `tests/bugs/retry_after_a_name_is_forgotten_applies_twice.py`. It measured the cost once, with a development build on a crowded
machine: with 20,000 expired sessions, a move of a tiny range took 1.2 to 2.2 s in place of 0.1 s. No write waited over 0.04 s for it, and making or
sharding a collection took about 0.1 s at most. Since those rows are never deleted, a move's time has no bound
(`tests/bugs/expired_sessions_slow_every_move.py`).
