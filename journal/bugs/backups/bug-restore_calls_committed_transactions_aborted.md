# A restored cluster called committed transactions aborted

*2027-01-05 · backups · fixed*

**How it showed.** After a backup and a restore, `transactionStatus` said `aborted` of a transaction whose writes were in the
restored data. A repeated `commitTransaction` was told to run it again.

**Cause.** A backup had no ledgers, and the absence of a record is taken for a refusal.

**Fix.** A backup lists every group's ledger, removed groups' included, and a restore keeps the listings in the catalog
(`router/src/outcomes.rs`). They are consulted before either command says that an ID has aborted, and pass into later
backups. Ledgers keep no times, so they are listed just before and just after the backup's time. For an ID that committed
between the two listings, the question is refused with `OutcomeUnknown`. After a restore of a backup that has no outcomes it
is refused for any ID that is not known to have run in the new cluster, until an operator runs `forgetUnknownOutcomes`. An
exact answer for the moment in between would need a time for each commit, where a ledger spends one bit.

**Test.** `tests/test_restored_outcomes.py`.

**Cost.** The manifest's format is 2, which earlier releases cannot read; format 1 is still read. Groups have one more
message, and routers three more commands. A backup reads each ledger twice, and holds the key from which sessions' stems are
made. The catalog keeps, for good, up to two small documents for each session in each group, and a bit or two for each
transaction. A status that would be `aborted` takes two more reads of the catalog, and more after a restore. None of this was
measured.

**An independent check** sent a restored cluster the other commands of a committed ID. `abortTransaction` said that it had
aborted; it now says `TransactionCommitted` (`test_outcomes_outlive_a_removed_group_and_two_restores`). So an abort of an ID
that its router did not run, with no token, reads the catalog twice, and fails while that has no primary. A replay of the whole
transaction under its old ID committed again, which was [mended later](bug-restored_transaction_commits_again.md). What concerns
logins was only read.
