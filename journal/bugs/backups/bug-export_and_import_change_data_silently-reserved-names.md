# An export left out `local` and `system.` collections

*2027-01-05 · backups · fixed*

**How it showed.** They take ordinary writes in Waybill, and an export of the cluster left them out without a word.

**Cause.** MongoDB's own names were left out whatever the server was.

**Fix.** They are exported from Waybill, with `isOrdinary` in their metadata, and an import takes those. Whatever is skipped
is named. An export also fails if a collection is renamed under it, or if its metadata would not read back the same; an
import fails for a file that lies beside a dump's directories.

**Test.** `test_no_name_and_no_empty_timestamp_is_lost_on_the_way`,
`test_what_an_export_or_an_import_leaves_out_makes_it_fail` and `test_an_export_fails_if_its_collection_is_renamed_under_it`
in `tests/test_tools_lose_nothing.py`.

**Cost.** One more field in the metadata. An export by a user who may not read `system.` collections still skips them, and
now names them.

**An independent check** read how names are written and read back, and staged nothing new.
