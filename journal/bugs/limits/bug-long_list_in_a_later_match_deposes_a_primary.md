# A long list in no order deposed a primary

*2027-01-09 · limits · fixed*

Found by the independent check of clients, 2027-01-09. A `$nin` of 550,000 numbers held its thread for about two seconds.

**Cause.** Each parse sorts the list, by a comparison that decodes both values and takes far longer than it is charged for. One page parses its stages twice.

**Fix.** A long list of short values is sorted by their keys (`key::distinct_order`), for about the same charge. Documents, decimals, long strings and collated ones are still compared one by one, and the stages are still parsed twice.

**Test.** The script, which depends on timing. `a_long_list_in_no_order_holds_just_its_values` checks the new order.
