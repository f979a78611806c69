# `nModified` was 0 for a replacement without `_id`

*2027-01-05 · queries · fixed*

**How it showed.** MongoDB gives 1, even if nothing changes.

**Cause.** Only changed bytes counted.

**Fix.** A replacement modifies unless it is written just as the document is. MongoDB still counts a few other updates
that change nothing.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** Such a replacement writes a version.

**An independent check** ran 16,000 new random commands against MongoDB 6.0.5. They were not aimed at this fix, and none
of their differences concerned it.
