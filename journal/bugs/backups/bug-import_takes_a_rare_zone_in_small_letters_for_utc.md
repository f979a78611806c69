# An import took a rare zone in small letters for UTC

*2027-01-10 · backups · fixed*

**Found by** the independent check of backups, 2027-01-10.

**How it showed.** `08:05 npt` was stored as 08:05 UTC, with exit 0. A column of `+1,5` stayed text.

**Cause.** A word in small letters was taken for a zone only if it was on a list of common ones.

**Fix.** The list is turned round: after the hour, any word of three to five letters is refused unless it is known to be no zone, as `Uhr` and `hrs` are. The time zone database cannot serve, since it has dropped such names as NPT. A plus sign is read before a number that has a decimal mark.

**Test.** `no_zone_is_taken_for_utc` in `crates/backup/src/exchange/dates.rs`, `test_decimal_commas_are_read_only_as_the_option_says`, and [the script](../../../tests/bugs/backups/import_takes_a_rare_zone_in_small_letters_for_utc.py).
