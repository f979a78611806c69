# Transactions that only read took turns at a busy document

*2027-01-10 · transactions · fixed*

**How it showed.** In an independent check, eight readers took a document's writers from 500 commits a second to 7.

**Cause.** A read locked any document that its group called contended, whatever had become of such reads before. The lock lasted 0.1 s.

**Fix.** [Only a kind of read that leads to writes locks](../../decisions/readers-that-never-write.md), and an unused lock is given up sooner.

**Tests.** `only_a_kind_of_read_that_has_led_to_a_write_locks_a_contended_document` and `readers_who_cannot_be_told_from_writers_soon_give_their_locks_up`, in `crates/router/tests/router/lock_waits.rs`.

**Cost.** A new kind of writer loses one conflict before it locks.
