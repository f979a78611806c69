# One budget for all work on a client's input

*2027-01-04 · security · current*

**Problem.** An independent check stopped a group with four ordinary requests: a pattern that panicked inside fancy-regex,
the path `a.0.0.0…`, a long `$all`, and a long `$pullAll`. A long `$trim` froze a router. We had three limits already, for
patterns, for expressions and for a page's stages. Each counted only where its author had thought to count.

## Count in the primitives, and unwind

1. *A check in each operator's loops* is what had failed. It also needs a `Result` in every iterator, comparator and
   planning function, and any `.ok()` on the way turns "too much work" into "no match". We did not build it.
2. *Charges in the primitives* (stepping to an element, comparing, copying, making a key), which unwind to the entry point
   when the budget is overdrawn. Kept, in `document/src/work.rs`. Quadratic code that nobody had listed, such as `$rename`
   of 50,000 fields or `required` with 50,000 names, became an error with no change of its own.

The same count is a node's effort and a router's pace, so both yield between documents and between statements, where
`maxTimeMS` and `killOp` are heeded. Each call has a budget of its own, and not a share of its statement's. Otherwise a
document's index keys could be listed when it was inserted and not when it was deleted, which would strand its entries.

The four algorithms were mended too. `$all` of 12,000 against 30,000 takes 12 ms, `$pullAll` 10 ms, and a path of 120
zeros under 1 ms. So were `enum`, `$zip`'s defaults, `$setEquals` and `$addToSet`. Sets of clients' values are trees now,
since a client can make keys collide under a hash with no secret.

**Prices** come from `document/tests/cost.rs`, which prints nanoseconds for each unit. Our first guesses were three times
too low for stepping and comparing. They were 280 times too low for a decimal's logarithm: one expression ran for 83 s.
Now its 61 hostile cases are refused after 0.17 s at the median and 0.45 s at worst, on a crowded 32-core machine.

**What it costs**, in ns, from `examples/hot_path.rs`. A charge is one subtraction, and a lookup by name pays once.

| | Before | After |
|---|---|---|
| Parse, route, plan and match a filter on `_id` | 393 | 413 |
| Parse and apply an update | 1,375 | 1,253 |
| Index keys | 351 | 269 |

## PCRE2 in place of fancy-regex

fancy-regex needed a translation of the dialect, a model of its worst case, a DFA beside it, and it still gave other
answers. PCRE2 is what MongoDB runs. Of 3,000 random patterns on 13 texts, 2,990 now give MongoDB 6.0's result; the other
ten are `\N{,2}` and the like, which it refuses.

- **We expected its match limit to be the bound, and it is not.** The count starts again at each place in the text, and
  one counted step can read the whole text. So PCRE2 calls back before each item, and pays for how far it moved
  (`regex/cost.rs`). Look-around on 1 MB now works, where a few KB used to be refused.
- **The price:** callbacks take room in the compiled pattern, so the longest is about 8,000 items, against MongoDB's 32,000.
  And there is no DFA, so a pattern that tries several steps at every place in several MB of text is refused.
- **It is newer than MongoDB's**, and takes `a{,2}` for a quantifier just as fancy-regex did. Such braces are escaped.
- **It is C, so a mistake is a crash.** The comparison with MongoDB found one of ours: an empty Rust string has the address
  1, and `(?i)é?` subtracted 2 from it. The `regex` fuzz target now includes empty text.

## What is left

One document's work cannot pause. A statement that is built to spend nearly a whole budget on each of its filter, its
validator and its indexes can take three budgets or so. A loop that touches no value must still charge by hand, so the
fuzzer fails any input that takes far longer than the work that was counted.
