# Speaking to drivers

*2027-01-04 · routers · current*

## No option is dropped

**Problem.** A server that skips a field it does not know, such as a collation, gives a wrong answer and says `ok`.

**Options.** Serde structs with `deny_unknown_fields` would refuse such fields, but cannot tell a feature that we lack
from a misspelling, and do not slice documents out of the frame. A `match` over the fields in each command repeats the
generic ones and the errors everywhere. Neither was built or measured.

**Chosen.** One pass takes out the generic fields and leaves the rest in a short list. A handler takes what it honours,
and whatever is left is refused by name. Documents are slices of the frame, and the reply is written into the frame
that goes out. In one 10 s profile of a router under the peak hour, on a machine that was overloaded, this crate's own
functions had 11% of the samples, BSON parsing and validation 4%, and the kernel 43%.

## Labels come from the router, never from codes

MongoDB derives `TransientTransactionError` from an error's code. Here only the router's core knows whether a
transaction can still commit, so its error carries the advice and this crate only spells it. Labelling by code exists
solely in the `failCommand` fail point, because drivers' tests expect it there.

A write concern of three or more is answered with a write concern error. Treating it as a majority, as we do for weaker
ones, would quietly give less than was asked.

## What others' tests say

Of 19 files of pymongo 4.20.3's own suite, on two groups and two routers, 1,386 tests passed, 146 failed and 295 were
skipped by the suite. Each failure is listed under its reason in `tests/pymongo_suite_failures.txt`. Most need change
streams, collations, `let`, `$out` or `$merge`. In the transactions file 259 of 263 pass; the other four expect a
collection or index made in a transaction to be hidden until it commits. The Node driver, mongoose and mongosh 2.12 were
each tried once by hand, and worked; `db.stats()` and `getShardDistribution()` need commands that we lack.

Our own pymongo tests were written before any cluster could start, and the 86 that need no sharding were run against
MongoDB 6.0.5 first. On the first cluster, five tests failed. Two of them were our own wrong guess at an error code,
in a test that had not been run against MongoDB.

## Bugs found

- **A refused statement did not always abort its transaction.** One with an unknown command, a bad `maxTimeMS` or
  invalid UTF-8 in a document failed before the router saw it. An application that swallowed the error could commit the
  rest. Found by checking a module's stated invariant against its code, and shown by three failing tests before the fix.
- **Upserts without the shard key were refused**, which was the other three failures on the first cluster. See
  `writes-without-the-shard-key.md`.
- **Two `cluster up` commands on one port could both report success**, one of them having taken the other's processes
  for its own before it noticed that its own had died. Found when one file of pymongo's suite saw another's database.
  A starting cluster now claims its port.
- **A pipeline update could not make a `$`-prefixed field** with `$setField`. Found by pymongo's suite.
- **`createIndexes` in a transaction was accepted on any collection**, though an abort would not undo it. Found by
  pymongo's suite. It is now refused once the collection has documents.
- **`sh.status()` said that a balancer was enabled**, since shells assume so when the setting is absent.

Sending 60,000 commands with absurd values, and 3,000 with damaged bytes, to a build with overflow checks found nothing.
