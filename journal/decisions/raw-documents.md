# Documents stay as bytes

*2027-01-04 · queries · current*

CPU per write is a headline figure, and most writes change a few fields of a 3.3 KB document. There were three ways to
read and change one. `examples/hot_path.rs` in the `document` crate times them on a document of 3,364 bytes (release
build, a busy 32-core machine, best of 15 runs of 10,000 calls).

| | ns |
|---|---|
| Decode to `bson::Document` and encode again, changing nothing | 30,586 |
| Find the last of 29 fields with `bson`'s raw `get`, which checks each element that it passes | 938 |
| The same with our scanner, which checks nothing | 314 |
| `validate`, once when the document arrives | 1,781 |
| Parse an update with a `$set`, an `$inc` and a `$push` | 447 |
| Apply it by splicing | 766 |
| Parse a filter on `_id`, route it, plan it and match it | 555 |

So a document is validated once and trusted afterwards, and a value is a type and a slice of the original bytes. An
update copies untouched elements in runs. The scanner uses no `unsafe`: bytes that skipped validation can panic, but
cannot corrupt memory. Nothing was tuned further, since these add up to a few microseconds a write.

Expressions copy their results rather than borrow them. That keeps each operator a plain function, and they are not on
the main job's path. Nothing can interrupt one, so each evaluation has a budget of work.

## Keys

A key must sort as its value does, across int, long, double and decimal, and equal values must give equal bytes. Writing
every number as decimal digits would do it, but the double 0.1 has 55 of them and a tiny one hundreds. Instead a number
is its whole part, which is all that an integer needs (one to nine bytes); then, if it has a fraction, the double at or
below it; then, for a decimal that is no double, its 34 digits. Only decimals with fractions, or beyond 2^63, are slow.

The usual escape for a zero in a string, 00 FF with 00 as the terminator, makes the key of "a" a prefix of that of
"a\0", which breaks descending fields. UTF-8 never uses FF, so we add one to every byte and need no escape.

## Plans

The planner uses rules and no statistics, because a group keeps no cursor: each page is planned afresh, perhaps by a new
primary, and must choose the same index. One flag says whether an index has met an array. With it set, the planner
uses only one test per field, stops at a field that shares a root with an earlier one, and never claims an order.
