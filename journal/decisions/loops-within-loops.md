# Loops within loops

*2027-01-08 · queries · current*

An independent check found that the limit on work refused a `$map` with a `$filter`, and a `$reduce` with `$setUnion`, over 2,000 items. Both were quadratic: four million
conditions at some 300 units each, and a set built anew for each item, against a budget of 300 million.

## Options

- *Raise the limit.* It is what keeps one statement from holding a primary past an election's timeout, and twice the items need four times the limit.
- *Pause within an expression.* Every operator would become a state machine, and an update would hold its lock meanwhile. Not built.
- *Lower the constant.* Looking at an argument without copying it does that (`operand.rs`), but a general pair still costs 420 units, so alone it ends near 850 items.
- *Change the complexity of what people write* (chosen). Three parts, below.

## What was built

`hoisting.rs` finds the parts of a loop's body that do not depend on its item. They are evaluated lazily, in place, so errors and their order do not change.
`table.rs` sorts a hoisted array once the scans of it have cost as much as sorting would, so a search that is made once pays nothing, and none pays more than double.
One sorted order serves equality, ranges, `$in` and `$indexOfArray`, which is why it is not a hash table. `reduce.rs` puts off the operands of an associative operator, and joins them when they outweigh the value.

Over 30,000 documents, from `joining_and_gathering_arrays_is_not_quadratic`, in the test profile on a busy machine:

| Expression | What helps | Million units | ms |
|---|---|--:|--:|
| `$map` of `$filter` by equality | table | 70 | 87 |
| The same by a range | table | 112 | 97 |
| `$in` for each item | table | 54 | 45 |
| Each item against `$max` of all | hoisting | 16 | 15 |
| `$reduce` with `$setUnion` | putting off | 37 | 41 |
| With `$concatArrays` | putting off | 19 | 13 |
| With `$concatArrays` unless `$in` | putting off, and a set of keys | 30 | 26 |
| With `$mergeObjects` | putting off | 85 | 82 |

A unit is 0.7 to 1.3 ns in all of them, so the limit still means what it says.

## What is still quadratic

A `$filter` that keeps half of the array for each item takes 223 million units at 2,100 items. A running total, which keeps its list within a document, takes 149 million at 2,500.
Both are charged about twice their time, because writing an item is priced for a cold buffer. That price is shared with every other operator, and was left.
A condition that begins with `$or` is not looked up, and takes 207 million at 700.

## Checking it

`tests/differential/loops.py` makes such expressions over arrays just long enough to be indexed. Of 10,000 that MongoDB 8.3 answered, four differed, and none by these changes:
`$setUnion` evaluated its later arguments after a null. That is mended. Three tests burnt work with a loop whose body ignored its item, which now costs nothing, so their bodies read it.
