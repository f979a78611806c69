# A replaced node took its place back from an empty directory

*2027-01-09 · replication · fixed*

**Found by** the independent check of members, 2027-01-09.

**How it showed.** A member moved to a spare machine and back. The spare's directory was deleted, and its supervisor started it again with the same `--replaces`. The group seated it, and the sound member exited.

**Cause.** An application named its predecessor only by an address, which can be used again.

**Fix.** The entry that makes a replacement also stores a row for it, behind the gate `PAST_REPLACEMENTS`. The same replacement is made again only if `--replaces` names the version that seated the present holder, as in `db3:7400@2`. The refusal gives that form.

Nothing else tells a supervisor's restart from an operator's second move: the flags and the directory are the same. Refusing every retired address would also refuse the move back. Allowing a repeat while the member
is down would let a spare that keeps being restarted in at the member's next reboot.

**Cost.** A deliberate repeat needs the longer flag. Replacements that were made before format 31 are not recorded.

**Test.** `a_replacement_is_repeated_only_on_purpose`, in `replica/tests/group/returning.rs`.
