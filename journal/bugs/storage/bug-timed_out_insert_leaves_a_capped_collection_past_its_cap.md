# A timed-out insert leaves a capped collection past its cap

*2027-01-09 · storage · open*

The independent check of the fixes to definitions, 2027-01-09, found this. A large insert that passes its `maxTimeMS` leaves the collection at nearly twice its cap, until the next insert.

**Cause.** `must_trim` belongs to the request, and ends with it.

**Considered, and not built.** Letting a cancelled request run on would not survive an election. Trimming whatever is past its cap would also evict after an update or a `collMod`, with no insert.
A fix needs a gated row, logged with the insert, from which a job of the primary's resumes.
