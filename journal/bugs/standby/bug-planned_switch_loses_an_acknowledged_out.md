# A planned switch lost an acknowledged `$out`

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** A stalled router answered `ok` for a `$out` whose rename another router had finished after the drain.

**Cause.** Commands that change a definition read the mode again before they answer. `$out` is part of `aggregate`, and did not.

**Fix.** Both call `confirm_definition`. It costs a `$out` one request to the catalog.

**Test.** `an_out_that_another_router_finishes_after_the_stop_is_not_acknowledged` in `crates/router/tests/router/modes.rs`, and [the script](../../../tests/bugs/standby/planned_switch_loses_an_acknowledged_out.py).
