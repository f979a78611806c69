# A new router followed the replaced machines of a group that was once vouched for

*2027-01-09 · replication · fixed*

**Found by** the independent check of the fix for replaced machines, 2027-01-09, and by that fix's author at about the same time.

**How it showed.** After any vouching, however harmless, a router that had just started followed an outdated membership, and missed 50 acknowledged writes.

**Cause.** The catalog gave the membership's version with no term, so every vouching seemed later than it.

**Fix.** The catalog records the term too, behind the gate `MEMBERSHIP_TERMS`. It costs one field. See [the decision](../../decisions/outdated-memberships.md).

**Test.** `a_vouching_from_before_the_replacement_is_no_excuse`, and the bug's script.
