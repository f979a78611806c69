# `$top` took a number in its order for a position

*2027-01-09 · operations · fixed*

**Found by** staging a lead of an independent check, 2027-01-09.

**How it showed.** A group ranked by `at.0` went by each array's first item. MongoDB 8.3 and 0.3.0 take the number for a field's name.

**Cause.** ff6c78b3 made a group rank as `$sort` does, which is right for every other path.

**Fix.** An order with such a path is read as an expression is, as before.

**Test.** `test_a_group_takes_no_number_in_its_order_for_a_position`.
