# The same time series could not be created again

*2027-01-09 · catalog · fixed*

Found by the independent check of public reports, 2027-01-09. `create` failed with 48 if the options came in another order, or named a default.

**Cause.** They were compared as written. **Fix.** `TimeSeries::in_full` gives both one order and their defaults.

**Test.** `test_it_can_be_created_again_with_its_options_written_otherwise`.
