# `distinct` read a padded name as a position

*2027-01-09 · queries · fixed*

Found by the independent check of clients, 2027-01-09. `years.01` gave an array's second item.

**Cause.** The name was parsed as a number, which admits `01` and `+1`. **Fix.** Only plain digits are a position.

**Test.** `test_distinct_takes_no_padded_name_for_a_position`.
