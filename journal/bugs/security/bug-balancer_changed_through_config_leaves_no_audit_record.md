# Changes through `config` were not recorded

*2027-01-09 · security · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** `sh.disableBalancing()`, and updates of `config.settings`, took effect and left no line.

**Cause.** The log chose by the command's name, and an `update` was never a change to the cluster.

**Fix.** The two handlers open a record around each change that they have parsed, with its value. `update_settings` now parses every statement before it applies one, so that a refusal changes nothing. It costs nothing.

**Test.** `test_a_manager_steers_the_balancer_through_config_and_is_recorded` in `tests/test_audit_log.py`.
