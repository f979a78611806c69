# An import took a zone's full name for UTC

*2027-01-10 · backups · fixed*

**Found by** the independent check of [the fix for rare zones](bug-import_takes_a_rare_zone_in_small_letters_for_utc.md), 2027-01-10.

**How it showed.** `10:30 America/Chicago` was stored as 10:30 UTC, with exit 0.

**Cause.** Only words of three to five ASCII letters were doubted.

**Fix.** After the hour, every word of two letters or more is refused unless it is known to be no zone. So is a name with a slash, anywhere.

**Test.** `no_zone_is_taken_for_utc` in `crates/backup/src/exchange/dates.rs`, and [the script](../../../tests/bugs/backups/import_takes_a_zones_full_name_for_utc.py).
