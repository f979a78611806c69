# An aborted transaction stops the balancer

*2027-01-09 · transactions · fixed*

**Found by** the independent check of statuses, 2027-01-09.

**How it showed.** Updates of `config.settings` and `config.collections` in a transaction took effect at once, and outlived its abort. So did `changeSettings`.

**Cause.** They write to the catalog, which takes no part in transactions. The updates never looked at their scope, and commands that need no operation skipped the check of what a transaction may hold.

**Fix.** Both are refused with error 263, as in MongoDB. Of the commands that need no operation, only a listed few that change no setting may still come within a transaction.

**Test.** `test_a_transaction_cannot_change_the_clusters_settings`, in `tests/test_aborted_work.py`.
