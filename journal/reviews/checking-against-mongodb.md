# Checking the query language against MongoDB

*2027-01-04 · testing · record*

MongoDB's rules for arrays, null and error codes are mostly unwritten, so the real server is the specification.
`tests/differential/golden.py` asks MongoDB 6.0.5 random questions, and `tests/golden.rs` replays them with no
server, comparing types, field order and error codes. The first run differed on 268 of 14,440 cases.

## Bugs that it found

- An operator could change the type of `_id`, as `{$mul: {_id: 1.0}}` did, because 1 equals 1.0.
- A positional projection counted items after dropping those that were not documents, so it could return the wrong one.
- `$elemMatch` made a projection an inclusion, even beside an exclusion or a `$slice`.
- The decimal library gives NaN for a remainder whose quotient has over 34 digits. We now work it out ourselves.
- An `$inc` that left a decimal's value alone could still change its digits, and so count as a modification.
- With the `m` option, `^` matched after a final newline. An empty array reached by position sorted as an array.
- A `$group` on one field inside a document did not treat absence as null. A time that the clocks show twice always
  took the first.
- Several error codes written from memory were wrong.

## What still differs

With all of those fixed but the clocks, a fresh seed gave 225 differences in 36,100 cases. None was in a plain filter,
a schema or a sort, and no update of an existing document gave another result.

- In 182 both fail, with different codes. Those that we read had two faults in one statement, or a fault that MongoDB
  reports differently when it folds constants. Matching its order would mean applying updates in the order of their
  paths and not of the document, at the cost of a second copy.
- The other 43 are mostly MongoDB's own faults, such as `$dateAdd` being a second out before 1970, which we chose not to
  copy. Two look like its optimiser moving a `$match` past a `$set` that it depends on; we did not confirm that.
  `docs/query-language.md` lists the differences.

The golden files hold one whole seed, unfiltered. Its 34 differences stay in, each marked with its reason.

## Properties

Other tests check that keys order as values do, that a plan's ranges hold every match in the order claimed, and that
damaged bytes and odd operands never panic. They found one flaw: `{$lt: ""}` on a descending field gave a range that
started where it ended.

To see whether the plan test could fail, we removed five of the planner's safety rules in turn. It caught only two: with
values of every type, different items of one array too seldom passed different tests. A second generator, with arrays
of documents over three values, and indexes and filters on those arrays, catches the other three.

## Whole commands, on a cluster

Those checks never left one crate. `make differential` puts whole commands to MongoDB and to a cluster, which answers in
five layouts: plain, indexed, hashed on `_id`, indexed and sharded on a field that updates change, and in a transaction.

A list of excuses would hide bugs, so most of `known.py`'s rules ask MongoDB again to prove their reason: with its
optimiser off, or with one of two faults taken out. That confirmed the guess above about `$match` and `$set`.

Some 65,000 commands found these, now fixed. Most are kept in `cases/found.jsonl`. None depended on the layout.

- `$graphLookup` took a missing `startWith` for null, and let null match a missing field.
- A sort by `_id` alone must compare an array whole, as after a `$group` on one.
- `$merge` inserts its fields in order of name, in the modes where MongoDB sets them one by one.
- `$indexOfCP` of an empty string in an empty range, the type of a NaN from `$log`, and a dozen error codes.

The last long run had 28,800 commands, of which 28,633 agreed in every layout and 161 differed for a listed reason. Of
the other six, one was an error code, now fixed, and five were MongoDB's oddities, now listed. Every long run has turned
up a few new ones of that sort, so expect the next to.

Where order is undefined, arrays are compared as bags and numbers by value. Outside the plain layout, any error counts
as agreeing with an error, since two documents can fail in two ways. The peer is 6.0.5 and is not sharded.
