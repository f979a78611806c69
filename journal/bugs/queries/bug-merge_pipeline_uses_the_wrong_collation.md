# `$merge`'s pipeline used the target's collation

*2027-01-09 · queries · fixed*

Found by the independent check of public reports, 2027-01-09.

So `$max` and the set operators stored wrong values.

**Cause.** An update ran under its filter's collation, which for `$merge` is that of the target's index.

**Fix.** The statement names its own, at about 40 bytes. The stage's `let` goes by it too. A primary of 0.3.0 ignores that field and does as before, so it needs no gate.

**Test.** `test_its_pipeline_compares_by_the_commands_collation` in `tests/test_merge_order.py`.
