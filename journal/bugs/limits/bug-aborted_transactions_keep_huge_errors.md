# Aborted transactions kept huge errors

*2027-01-05 · limits · fixed*

**How it showed.** A user with no role made a router hold 16 MiB for half an hour with each 400-byte command.

**Cause.** An error's message could quote a computed value with its field names whole. It was cut only in the reply, and the session
kept all of it as the reason for the abort.

**Fix.** `Error::new` cuts every message to the 16 KiB that a client was ever sent, so nothing that keeps or sends one need think of
it. Quoted field names are cut as strings are. A session keeps 512 bytes of a reason, since there may be 50,000 idle ones.

**Test.** `a_long_message_is_cut_where_it_is_made` (document), and `test_an_aborted_transaction_keeps_little_of_its_error` in
`tests/test_limits.py`.

**Cost.** None.

## Independent check

The script passes, and the test fails at 8d0580a. By reading, nothing makes an `Error` or lengthens its message except through `Error::new`, and a
session keeps no error's details. No way round was found.
