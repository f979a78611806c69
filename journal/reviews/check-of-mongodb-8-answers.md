# An independent check of the move to MongoDB 8

*2027-01-08 · queries · record*

The move changed answers, tests and excuses at once, so each was checked against a real 8.3 by a model that had not written it.
No wrong answer came of the move.

## Attempts to break it

| What | How | Verdict |
|---|---|---|
| Hoisting, probes and `$reduce` | 2,500 random nests of `$map`, `$filter`, `$reduce` and `$let`, four deep, that shadow `this`, `value`, each other's names and `CURRENT`, with failing branches under conditions | All agree, 323 of them on an error's code |
| Removed fields | 1,500 updates of two to four stages that remove and set fields, and then copy them within loops | All agree, in the order of fields too |
| Partial unique indexes on `null` that format 29 built | Queries, counts, hints, and deleting and reusing a key: after the upgrade, two moves, a rename, a rename across databases, `collMod`, `$out`, and a backup and restore | No query's answer depends on the index, and no key is stranded. `$out` and a restore build the index again, by the new rule |
| The same, built by this release | Two `undefined`s under one key, through `$out`, a rename and a restore | Allowed throughout |
| `$merge` with a null or missing shard key | Each `whenMatched`, twice, on ranged and hashed keys | No twins; null and missing match each other |

The first run of the loops gave 84 differences, and the guess was that hoisting had moved an error. It had not: 8.3 never
evaluates a `$let` variable that nothing uses, and Waybill does. With every variable used there were none. The manual now says so.

One blemish is left. `createIndexes` takes the stored option `nullExcludesUndefined`, where MongoDB refuses unknown options. It
changes nothing, since the filter decides its value.

## The tests that changed

| Test | Was it wrong? | As strict? |
|---|---|---|
| `aggregation_forgets…`, `copied_document_forgets…`, `wrong_answers_admitted` | Yes: after a bare `$unset`, 8.3 puts the field last | Yes. `$$REMOVE` leaves the same hole, `field_set_again_keeps_its_old_place` covers `$unset`, and all three pass on Waybill and on 8.3 itself |
| `wrong_answers_updates` | Yes: 8.3 inserts a dotted name whole | Stricter, since a refusal no longer passes. It passes on Waybill, and on 8.3 but for the case that needs a replica set |
| `pipelined_commands_freeze_a_router` | It had become empty: its costly body was now worked out once | Yes. The body depends on the item, and a bystander's ping waits 0.4 s as before. It passes |
| `test_same_answers.py` | Yes, it expected 6.0's null and timestamps | Stricter: a count became two lists, an answer-or-refusal became one code, and one more test runs on MongoDB |
| `cost.rs`, `hostile.rs` | Their loops had become cheap | Yes. `hostile.rs` now spends its budget in `$range` and not on a long string, which `cost.rs` still covers |
| `golden.rs` | Yes, for the order of an upsert's equalities | A little weaker: in those upserts it ignores the order of all fields, not only the filter's |

## The excuses that `known.py` gained or widened

| Excuse | Verdict |
|---|---|
| The order of an upsert's equalities, also under `$$ROOT` | Fair, and has a test of its own. As loose as `golden.rs` |
| A removed field's place after `$unwind` | Fair: only order may differ, and MongoDB must agree once the document is rewritten |
| Dates as text, also under `onError` | Fair: Waybill must refuse with 238, and MongoDB must fail with 241 once `onError` is taken out |
| Years beyond 9999 | Fair: both refuse |
| Codes 54 and 53; two faults in `timezone` or `$rename` | Fair: both refuse, and only these pairs of codes pass |

Six excuses for 6.0's faults went, so on the whole the comparison is stricter than it was.
