# `system.views` and `admin.system.users` read as empty

*2027-01-05 · queries · fixed*

**How it showed.** A script that audited them found no views and no users.

**Cause.** They were ordinary collections that did not exist.

**Fix.** A find, count, distinct, pipeline or join that names one, or `admin.system.roles`, fails with 238 and says
which command to use.

**Test.** `test_the_list_of_views_is_never_read_as_empty` in `tests/test_same_answers.py`.

**Cost.** They are still missing.

**An independent check** read the change, and ran the bug's script and pymongo's suite. It staged nothing more, and
found nothing.
