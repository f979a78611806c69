# A stopped router's sessions cannot write after a loss

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of statuses, 2027-01-09.

A router that was stopped in good order ended its reservations only if a command arrived while it drained. Otherwise its sessions fared as
[a dead router's](bug-dead_routers_sessions_cannot_write_after_a_loss.md). That page has the fix and the test.
