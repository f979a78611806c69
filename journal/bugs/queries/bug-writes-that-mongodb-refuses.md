# Writes that MongoDB refuses were carried out

*2027-01-05 · queries · fixed*

**How it showed.** `findAndModify` with `remove` and `update: null`; a replacement that starts with `$ref`; `$out:
{coll}` with no `db`; a delete whose `$expr` has an invalid constant in a branch that no document reaches.

**Cause.** Each was read leniently. Constants are not folded here, so nothing met the last.

**Fix.** Each is refused with MongoDB's code. The router evaluates the constant parts of the `$expr` of every update and
delete. A read still fails only if a document reaches the part.

**Test.** `test_a_replacement_cannot_begin_like_a_reference` in `tests/test_same_answers.py`, and cases in
`tests/differential/cases/found.jsonl`.

**Cost.** A write with `$expr` parses it once more; not measured.

**Independent check.** Staged, on two groups. All four were refused and changed nothing, and so was the constant under `$or` in an
update, and in `findAndModify`. Sound uses of `let`, `$$NOW`, `$map` and a guarded `$divide` were not refused. They were not
compared with MongoDB.

**A second independent check** put over 100 such writes to MongoDB too, and found two more that it refuses and that were carried out here: an invalid constant in a live branch or the
default of a `$switch`, and a replacement with `$ref`, `$id` or `$db` out of a DBRef's order. Both are now refused with its codes. A `$setField` of constants in a branch that no
document reaches was refused here and not there, and no longer is. The last eleven cases of `tests/differential/cases/found.jsonl` are these, and `test_a_replacement_may_hold_a_whole_reference` has a sound DBRef.

**A third** found that this refused sound writes. A `$switch` whose case is `{$and: [{$ne: ["$$d", 0]}, "$paid"]}` guards a division by `$$d`, since MongoDB sees that a constant
decides the `$and`. The check now follows it through `$and`, `$or`, `$cond`, `$ifNull` and `$switch`, and stays out of `$getField` and its kin (`expression/folding.rs`). Of about 1,000
random filters of those operators, 30 were refused by only one of the two before; of 1,882, none is now. Nine more cases are in that file.

It also refused an upsert's new document for a broken DBRef, which MongoDB inserts, and let `$set`, `$inc`, `$rename` and `$merge` break one in a stored document, which MongoDB refuses.
Both are mended, with four cases. 120 updates of sound and broken DBRefs then agreed.

**A fourth** read those two mends, with no MongoDB to ask, and found no fault. Folding never changes what runs, no operator that it evaluates is random, and `$$REMOVE` as a default is not taken for none.
