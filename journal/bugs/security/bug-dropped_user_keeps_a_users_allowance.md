# A dropped user kept a user's allowance

*2027-01-05 · security · fixed*

**How it showed.** By reading, and then in a test: after `dropUser`, that user's connections could still send 48 MB messages, stay idle
for ever, and fill the router. So dropping a user did not get rid of one who was hoarding connections.

**Cause.** A connection was a stranger's only until it first logged in.

**Fix.** It is one whenever it has no user. Each second's review counts it against its address again, and closes it if that has 64
strangers already. The same goes for one that has logged out.

**Test.** `test_a_dropped_users_connections_are_strangers` in `tests/test_limits.py`.

**Cost.** One more lock on the user for each message.

## Independent check

The test fails at 8d0580a. By reading, logging in again on one connection keeps the old user until the new proof is good, so no honest client is a stranger meanwhile.
