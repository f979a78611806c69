# Sorting records failed beside long texts under a collation

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to collated arrays, 2027-01-09. No release had it.

**How it showed.** Under `ja`, `$maxN` and `$sortArray` of records such as `{stars, text}` got 146, though their numbers alone put them in order.

**Cause.** b97648d5 sent those sorts through `sort_list`, which made a key of each whole item. A comparison ends at the first field that differs, but a key reads all the text.

**Fix.** An item of over 96 bytes is keyed only by its first value, and only if that is text. The keys only prepare the order: comparisons still decide it.

**Cost.** That rule [had two faults, and was replaced](bug-records_that_begin_alike_cannot_be_sorted_under_a_collation.md).

**Rejected.** Trying comparisons first, within a part of the budget: an interrupted sort leaves equal items in any order.

**Test.** `records_are_sorted_without_reading_the_texts_that_follow_their_first_difference`.
