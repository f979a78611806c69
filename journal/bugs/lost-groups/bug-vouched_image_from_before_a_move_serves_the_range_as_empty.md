# A vouched image from before a move serves the range as empty

*2027-01-10 · lost-groups · fixed*

**Found by** a study of the open losses, 2027-01-10.

**How it showed.** A read gave 1 of 101 documents, and no error. Only a router's log said that anything was missing.

**Cause.** The group installed whatever definition it was given.

**Fix.** [It refuses the collection until an operator accepts the loss](../../decisions/ranges-arrive-on-every-disk.md), and `restore --lost-group` then fills the range.

**Tests.** The script, `range_that_a_vouched_image_lacks_is_not_restored`, and `an_image_from_any_step_of_a_move_gives_every_document_or_a_refusal`.
