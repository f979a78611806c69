# `collMod` dropped a view's pipeline

*2027-01-05 · queries · fixed*

**How it showed.** `collMod` with `viewOn` alone left a view that showed every field of every document.

**Cause.** A missing pipeline was read as an empty one, as it is for `create`.

**Fix.** It is refused with 72, as MongoDB refuses it when authentication is on.

**Test.** `test_pointing_a_view_elsewhere_does_not_drop_its_pipeline` in `tests/test_same_answers.py`.

**Cost.** None.

**An independent check** read the change, and ran the bug's script and pymongo's suite. It staged nothing more, and
found nothing.
