# Answers that were silently different

*2027-01-04 · queries · current*

An independent check found commands that did something other than MongoDB's and reported success, after 65,000 random
commands had agreed. The generators were the reason. They made only well-formed commands, gave `$` a filter with one
condition, and searched strings for one letter. So each fix began with a generator that could find the case.

## The positional operator

With several conditions on arrays, MongoDB's manual calls the meaning of `$` ambiguous. Its answer is still the same every
time, and applications rest on it. We could refuse such filters, but `{a: {$gt: 1, $lt: 5}}` is ordinary. So we copy it.

The last condition to run decides, and MongoDB first simplifies a filter and then sorts it by kind and path. We guessed that
projections do the same, and 340 of 15,000 random cases differed: a projection uses the filter simplified but *not* sorted.
Three of those were another oddity, that an `$or` of one repeated equality becomes an `$in` and stays one. Then none differed,
and a fresh seed of 15,000 found one more: an `$or` with a branch that never holds must collapse before its neighbours are ordered.
A third seed found none.

The filter is rewritten only when a `$` asks for its position, so other requests pay nothing. The same run showed that
`findAndModify` with a positional projection of the new document wrote first and failed afterwards. It is now refused.

## Sizes

A group logged a collection's size only when it had drifted by a thousandth, to save a row for each write. An election lost
the rest, and for good: 100,119 documents became 100,074. Recounting after each election would heal that, but it reads
every collection just when a group is weakest, and is wrong until it ends. The saving was a false choice, since writes
share log entries. Each entry now ends with one row for each collection whose size it changed. The size is then as
durable as the documents, and there is nothing to heal.

## Arguments

`{dropDatabase: "other"}` dropped the current database. Unknown *fields* were already refused, but three things slipped
past that rule: the value under the command's name, options that we accept and ignore, and numbers given for booleans.
Checking the listed commands alone would have left the next one open. Now a handler that never reads its command's value
gets it only if it is 1, an ignored option still has a type, and a boolean is strict unless MongoDB's is not.

Which are strict follows no rule: `update` refuses `upsert: 1` and `findAndModify` takes it. So we asked MongoDB, with 31
values for every argument. Of the first 6,183 commands, 562 differed. With the operands of operators and stages added there
are 11,130, and those that still differ are listed with their reasons in `tests/differential/arguments.py`. We stay stricter
where MongoDB guesses: to it, a delete with `limit: "1"` has no limit.

## Expressions at their edges

Putting one odd value into each of 24,000 expressions found one more wrong answer: `$substr`, `$toLower` and their kin print
a double to six digits, as C does. These are left. MongoDB 6.0.5 pads the result of a decimal `$pow` with zeros, may differ
in a decimal logarithm's 34th digit, and has an older table of time zones before 1970. With a null argument and an invalid
one together, it sometimes fails where we give null, or the reverse.

## Seeds that replay

A seed never gave the same cases twice, since PyMongo draws its requests' numbers from the generator that made them. They are now all made first. So the nine cases
that an earlier run left unexplained cannot be had again. Seeds 7001 to 7016 and 71001 to 71016, 32,000 commands, left these twelve. In none did Waybill give a wrong result.

| Seeds | Difference | Why | Excused now |
|---|---|---|---|
| 7004, 7006 | `$zip` with a default that is missing gives null, and MongoDB a shorter row | MongoDB keeps a hole, and loses it on the way out. It agrees once the default is null | Yes |
| 7006, twice | `$graphLookup` in `$facet` finds a document with an empty array | MongoDB's cache misses it, as outside `$facet`. It agrees when asked for one document at a time | Yes |
| 7003 | A sorted `findAndModify` by `_id` is refused for parallel arrays, in a sharded layout | MongoDB does not sort for a bare `_id`. It refuses too once the filter has more | Yes |
| 71005 | A sorted find by `_id` and another field succeeds, where MongoDB refuses for parallel arrays | The reverse: Waybill does not sort the one match. It returns the right document, so this was left | No |
| 71014 | `$bottomN` after `$unionWith` keeps another document | The two have one `_id`, and so tie | No |
| 7007, 71005 | Code 51108 for 51110 | A NUL in a regular expression's options, which both refuse | Yes |
| 71006 | Code 5787903 for 31109 | `$lastN` of infinitely many, which both refuse | Fixed |
| 71007, 71016 | Other codes from `$dateTrunc` and `$dayOfWeek` | Two faults each. Either alone gets MongoDB's code | No |

Those that are not excused still fail their seeds. `$log(Infinity, 0.1)`, from an earlier run, [has its excuse](../reviews/changed-tests.md#testsdifferentialknownpy): MongoDB's sign is wrong for a decimal.

**Why 71005's sort still succeeds.** A filter that fixes `_id` is planned as one lookup, which counts as sorted, so no sort key is ever made. MongoDB skips the sort only if the filter is a bare `_id`. To refuse as it does, a find, a read that
takes its lock and a `findAndModify` would each have to tell those filters apart, and make a key only to throw it away. That is more than a few lines on the busiest path, and would turn the one right document into an error. It is [an open bug](../bugs/queries/bug-sort_of_one_match_differs_from_mongodb.md), and the seed still fails.

**The other four, against P39.** They were run again on c43cd52, with the same results. A tie in `$bottomN` (71014) and two faults in one statement (71007, 71016) were listed differences when that promise was written.
They fail only because `known.py` cannot prove it of these cases, and it was not made looser. 71006 has one fault, which both refuse, and only the code differed. It is now MongoDB's, for any double that no long can hold, and `cases/found.jsonl` has the test. An independent check saw that test fail on c43cd52 and pass now, and read that only numbers which were refused already are affected.
