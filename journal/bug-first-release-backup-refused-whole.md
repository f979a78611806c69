# One object kept a backup of 59a52e3 from being restored

**How it showed.** An independent check had 59a52e3 back up, and restore, what later fixes refuse: JavaScript whose scope is 185 deep, in a
document, a validator, a view, a partial index and `customData`; `\p{Lu}` with `i`; an argument given twice; a decimal out of range.
The new restore refused the whole backup at the first of them. (59a52e3 let no view sort by `$natural`.)

**Cause.** A restore was all or nothing, and those fixes made the language smaller.

**Fix.** What is too deep, in a backup of format 1, is named and left out; the rest is restored, and the command exits 1. To store it
would undo the fix of depth. Later backups cannot hold it, and are still refused whole for any fault. A view that no longer parses is
restored as it is, with a warning. A validator that no longer parses stops the restore until `--skip-validator` names it.

**Test.** `test_what_is_too_deep_in_the_first_releases_backup_is_named_and_the_rest_is_restored` in `tests/test_tools_lose_nothing.py`.

**Cost.** Such a document stays in the backup's file alone. A collection whose validator or index is left out is unguarded until it is given another.
