# A retry ran twice once a range's loss was accepted

*2027-01-10 · lost-groups · fixed*

**Found by** [an independent check](../../reviews/routers-after-format-32.md). Of eleven retryable writes from before a move, eight ran again. Four of those had left their documents outside the lost range, so a counter rose twice and documents were duplicated.

**Cause.** A move passes the donor's receipts on, and the image was from before that. A lost *group's* old numbers are refused by its successor's watermarks, but a lost range has no successor.

**Fix.** The acceptance first passes on the other groups' receipts for that collection again, and their idle sessions' last numbers. So it needs every group. All eleven retries then got their first answers.
A write from *after* the move had its receipt only in the vouched group. It is among the writes that a vouching gives up, and its retry runs.

**Tests.** The script, and `a_write_whose_document_left_a_lost_range_is_not_run_again` (router).
