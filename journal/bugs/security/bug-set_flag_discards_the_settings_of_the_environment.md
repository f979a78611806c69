# One `--set` flag discarded all of `WAYBILL_SET`

*2027-01-09 · security · fixed*

**Found by** the independent check of tools, 2027-01-09.

**How it showed.** A router with `WAYBILL_SET=auth=true` was given `--set slow_command_ms=50`, and served every database with no login.

**Cause.** The variable was the argument parser's default for the whole list of flags, so one flag replaced it.

**Fix.** `Setting::over_environment` merges the two key by key, and every command with `--set` goes through it. `cluster up` and `cluster restart` had the same hole in a stronger form:
they always pass flags to their processes, so `WAYBILL_SET=auth=true waybill cluster up` never had logins. They now remember the variable's settings as they do a flag's, and keep the variable
from their processes, so that a later `cluster start` from another shell starts the same process. It costs nothing.

**Tests.** `test_a_flag_overrides_only_its_own_key_of_the_environment` and `test_a_cluster_takes_the_settings_of_the_environment` in `tests/test_tls.py`.
