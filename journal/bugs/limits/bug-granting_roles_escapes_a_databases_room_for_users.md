# Granting roles escaped a database's room for users

*2027-01-09 · limits · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** An owner took one database's users to 15 MiB, where 4 are allowed.

**Cause.** Each command had to ask for room itself, and two did not.

**Fix.** The two functions that store a user or a role ask, whenever it grows. A change no longer holds the database's turn while routers learn of it.

**Test.** `test_granted_roles_count_towards_a_databases_room`.
