# A join refused its variable where a constant is due

*2027-01-09 · queries · fixed*

Found by the independent check of clients, 2027-01-09. A nested `$documents`, and a window's `n`, could not be a `let` variable.

**Cause.** A join's pipeline is checked before any document comes, with a stand-in for each variable that is no constant.

**Fix.** A stage that may need a constant, and uses a variable, is checked only once that has a value.

**Test.** `test_a_joins_variable_serves_where_a_constant_is_due`.
