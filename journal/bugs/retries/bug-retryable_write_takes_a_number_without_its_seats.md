# A retryable write can take a transaction's number while its seats are down (open)

*2027-01-05 · retries · open*

This is what remains of [an earlier bug](bug-retryable_write_takes_a_transactions_number.md). That page has how it shows, its cause, the fix that was tried and taken
out again, and why none keeps promise 5. The script is the test, and is expected to fail.

## Why no fix exists

Take three groups. In both histories, C elects and returns; then the other two and the catalog elect, and router R is sent a retryable write for C under ID N.

| | While C elected | What is owed to the write |
|---|---|---|
| A | Transaction N ran in another group, through another router. It must commit, by promise 5 and `no_transaction_waits_for_one_silent_group_nor_from_four_groups_on_for_two` | A refusal, if a number is for one run |
| B | Nothing | To be applied and acknowledged before any election ends, by promise 5 and `a_retryable_write_needs_only_its_own_group` |

Whatever was sent to C or R about the transaction may still be on its way, since the fault model lets any message be delayed. So C and R, the only processes that can take part in the write, have the same state in both, whatever the protocol, and do the same.
`OutcomeUnknown` is no way out here: B is owed the write itself, and not just an answer that is true. Telling C afterwards would pass the script, which leaves it a moment, and would close nothing.

Nobody is told anything false. The transaction and the write are each applied once and acknowledged, and the status is `committed`. What is missing is the refusal of a client's own misuse.
