# A router without `auth` served everyone

*2027-01-10 · security · fixed*

**Found by** a review of the manual's warnings. In a cluster with logins, a router that was started without `auth=true` gave any client all the data.

**Cause.** Each router went by its own settings alone.

**Fix.** [The catalog records that the cluster has logins](../../decisions/required-logins.md), and such a router refuses every command.

**Tests.** The script, and `a_router_without_logins_refuses_once_another_has_had_them` (router). `test_logins_are_turned_off_only_on_purpose` follows the manual.
