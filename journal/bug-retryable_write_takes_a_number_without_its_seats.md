# A retryable write can take a transaction's number while its seats are down (open)

This is what remains of [an earlier bug](bug-retryable_write_takes_a_transactions_number.md). That page has how it shows, its cause, the fix that was tried and taken
out again, and why none keeps promise 5. The script is the test, and is expected to fail.
