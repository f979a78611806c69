# `import --drop` replaced collections though a new view was refused

*2027-01-09 · backups · fixed*

**Found by** an independent check of the operator's tools, as a lead, 2027-01-09.

**How it showed.** It exited 1 and named the view, but had replaced the collections. The manual says that it replaces none unless every view has been made.

**Cause.** Only what replaces something was checked.

**Fix.** Any view that is left out stops the replacements.

**Cost.** A new view that suits only the dump's other views, and not the live ones, now stops them too. Drop those views first.

**Test.** `test_nothing_is_replaced_if_a_new_view_is_refused` in `tests/test_import_replacing.py`.
