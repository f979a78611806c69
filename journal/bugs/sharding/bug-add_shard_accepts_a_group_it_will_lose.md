# `addShard` accepted a list that lacked members, or had two swapped

*2027-01-05 · sharding · fixed*

**How it showed.** With one seed, or with the backups' addresses swapped, `addShard` answered ok. When the primary died no router
found its successor, and the list could not be put right.

**Cause.** It asked only that a primary answer.

**Fix.** Nodes say how many members their group has, and of which founding. `addShard` needs a list of that length, in which every
address answers as the member of its place, and all as one founding (`identify` in `router/src/ddl/groups.rs`). It lists nothing otherwise.

**Test.** `test_add_shard_needs_every_member_in_its_place`, in `tests/test_identity.py`.

**Cost.** A group cannot be added while one of its members is down. MongoDB's form with one seed is refused, with an error that says what to give.

**An independent check** ran the script and read the fix, and found nothing. It staged nothing else.
