# A cursor outlived its user's roles

*2027-01-05 · security · fixed*

**How it showed.** A user lost their only role while the first batch of `{aggregate: 1}` was under way, and then read a whole
collection from that cursor.

**Cause.** Losing a role closed the cursors that existed, and a cursor exists only after its first batch. A command that had been
let in, and had yet to open its transaction, escaped in the same way.

**Fix.** A command notes each right that it uses (`wire/src/access/rights.rs`). When it has done its work, it ties its cursor and its
transaction to those rights, and only then looks at its user again (`router/src/access/grounds.rs`). A change to a user goes in the
other order, so one of the two always sees the other. The first batch is still answered, with a cursor that is closed: an id of
zero would pass for the end of the results.

**Test.** `test_a_command_that_outlasts_its_role_leaves_nothing_open` in `tests/test_authentication.py`.

**Cost.** With logins, a few small allocations for each command. Not measured.

## Independent check

Ten cursors were opened, with and without a session, and their role was then taken away through another router: on a collection, a view, `config`,
`listCollections`, `listIndexes`, `$lookup`, `$indexStats` with `$unionWith`, and `$currentOp`, by `read`, `readAnyDatabase`, `backup` and `clusterMonitor`. None could be read on,
also when `dbAdmin` was left, except the two listings that it allows. The test fails at 8d0580a.
