# `rolesInfo` froze a router and filled its memory

*2027-01-09 · limits · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** Naming one role of 40,000 resources 100 times stopped other clients for seconds, and took over a gigabyte.

**Cause.** Every description was built with no pause, and the reply's size was checked only afterwards. `usersInfo` did likewise, and also kept a copy of the roles for each name.

**Fix.** Both gather their documents in a `LongReply`, which pauses and fails as soon as no reply could hold them. The script's bystander now waits 0.2 s, and the router peaks at 179 MiB.

**Test.** `test_descriptions_stop_once_no_reply_could_hold_them`.
