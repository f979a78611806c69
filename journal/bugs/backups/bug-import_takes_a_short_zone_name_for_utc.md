# An import took a short zone name for UTC

*2027-01-10 · backups · fixed*

**Found by** [an independent check](../../reviews/tools-indexes-and-long-pasts.md) of [the fix for offsets](bug-import_ignores_an_offset_of_whole_hours.md).

**How it showed.** `08:05 ET`, under the layout `15:04 ET`, was stored as 08:05 UTC, with exit 0.

**Cause.** Only a word of three capitals or more was taken for a zone's name.

**Fix.** `ET`, `CT`, `MT` and `PT` are refused too. So is any of a list of common names, in small letters too, such as `cet`. A rare name in small letters is still matched as text, since words such as `Uhr` and `hrs` must be.
Other capitals are refused only if they follow the hour or end in `T`, so `WEEK OF` is text again. A plus sign may come before a part of the date, or before an hour that has seconds.

**Test.** `no_zone_is_taken_for_utc` in `crates/backup/src/exchange/dates.rs`, and [the script](../../../tests/bugs/backups/import_takes_a_short_zone_name_for_utc.py).
