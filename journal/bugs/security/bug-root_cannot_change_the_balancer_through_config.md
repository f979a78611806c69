# Not even `root` could change the balancer through `config`

*2027-01-09 · security · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** With logins, `sh.disableBalancing()` got error 13.

**Cause.** `update` asked for the right to write its collection, which no role of `admin` has in `config`, before its handler could ask for the right that matters.

**Fix.** An `update` in `config` takes the right to manage the cluster, and no other. It costs nothing.

**Test.** `test_a_manager_steers_the_balancer_through_config_and_is_recorded` in `tests/test_audit_log.py`.
