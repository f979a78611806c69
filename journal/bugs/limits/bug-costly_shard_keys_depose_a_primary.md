# Shard keys of tiny decimals deposed a primary

*2027-01-05 · limits · fixed*

**How it showed.** Updates of documents whose shard keys held a thousand or more tiny decimals deposed a primary, and one commit then deposed each successor for minutes.

**Cause.** Each such decimal's key printed 767 digits. [A budget](bug-encoding_a_key_escapes_the_work_budget.md) bounds one key, but an update makes its document's a dozen times, and a commit made them uncounted.

**Fix.** The decimal is compared with its double as two whole numbers, and a commit counts the keys that it makes.

**Tests.** The script, `the_double_below_a_decimal_is_the_one_that_printing_finds` and `a_commit_counts_the_work_of_making_its_shard_keys`.

**Cost.** None. An independent check found the same keys as before for three million decimals.

**Independent check.** Staged, with 100 documents whose shard keys held 1,500 decimals of 31 digits, near 1E-300, 1E-320, 1E-5000 and 1E+300. They were inserted and updated in transactions, updated outside one, and deleted.
There was no election, and other writes waited 0.3 s at most.
