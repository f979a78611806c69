# A transaction that begins with a status is run again for two minutes

*2027-01-09 · transactions · fixed*

**Found by** the independent check of clients, 2027-01-09.

A `ping` or a `transactionStatus` ignored `startTransaction`, so the next statement was taken for a stray, on every rerun. The cause is that of
[`changeSettings` in a transaction](bug-aborted_transaction_stops_the_balancer.md). Such a first command now gets error 263.

**Test.** `test_a_command_that_is_no_statement_cannot_begin_a_transaction_but_may_come_within_one`, in `tests/test_aborted_work.py`.
