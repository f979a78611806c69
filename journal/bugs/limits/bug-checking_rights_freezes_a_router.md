# Checking one command's rights froze a router

*2027-01-09 · limits · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** A `bulkWrite` with 20,000 entries in `nsInfo` stopped other clients for seconds.

**Cause.** Each question went through every resource of every role, and nothing counted the questions.

**Fix.** A question looks up the four resources that could cover its collection. That alone left millions of entries unbounded, so one command's checks also share a budget of work, past which it gets error 146. Merging each user's privileges would be quicker still, but would take megabytes for each user.

**Test.** `test_checking_a_commands_rights_has_a_budget`.
