# The users of a large role kept an idle router stalled

*2027-01-09 · limits · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** Once 600 such users had begun a login, another database's `find` waited for seconds.

**Cause.** Four times a second, every user's roles were compared resource by resource, with no pause.

**Fix.** Roles are linked by number and compared by a digest, and the refresh pauses between users. All the users who changed share one pass over the sessions and cursors. Skipping a refresh whose documents were unchanged looked simpler, but a slow login could then have kept a dropped user.

**Test.** The script, which depends on timing: the wait is now 0.1 s. `test_a_change_to_an_inherited_role_ends_only_what_used_it` shows that changes are still noticed.
