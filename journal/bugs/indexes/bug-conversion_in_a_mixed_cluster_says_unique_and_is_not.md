# A conversion in a mixed cluster said unique, and was not

*2027-01-09 · indexes · fixed*

The independent check of the fixes to definitions, 2027-01-09, found this. During an upgrade, `collMod` answered `unique_new: true`, but a router of 0.3.0 had finished the trial as an index of its own.

**Cause.** We guessed wrongly that a trial needs no gate, since 0.3.0 can read it. It gives it another meaning, and its primaries lack `unique_since`.

**Fix.** A conversion begins only once `CONVERSIONS_IN_PLACE` is open. The old way is no fallback, since it [lost documents](bug-unique_conversion_undoes_a_longer_lifetime.md).

**Cost.** Until `finalize`, the command is refused (20). A unique index can still be created under another name.

**Test.** `a_conversion_waits_until_an_upgrade_is_finalised` in crates/router/tests/router/changes.rs. The script needs the old build. It now accepts that refusal, if the indexes are as they were, and then demands a conversion after `finalize`.
