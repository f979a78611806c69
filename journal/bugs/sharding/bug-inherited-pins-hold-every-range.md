# A new primary's pins held every range

*2027-01-09 · sharding · fixed*

**Found by** the tests of moves, as an expected failure in 0.3.0.

**How it showed.** A move waited for a third group's election, behind a transaction that had read another range, if the donor had changed its primary since the prepare.

**Cause.** The shard keys that a pin covers were not logged.

**Fix.** A new last variant of the prepare record holds them, behind the gate `PINNED_KEYS`.

**Cost.** A prepare that has pins logs their keys, and reads the group's version. Neither was measured alone.

**Test.** The former expected failure in `crates/router/tests/router/crossings.rs`.
