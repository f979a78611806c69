# A lost group's word that a collection was empty hid its successor's documents

*2027-01-05 · lost-groups · fixed*

**How it showed.** An independent check paused a router in the last step of sharding an empty collection. The collection's group was lost, formed again and accepted, and acknowledged ten inserts.
The router then went on, and gave the ranges to other groups. Those of the documents that lay in them could no longer be found by their keys.

**Cause.** A group's word on such a sharding is final, since it then refuses the old route. Its successor does not.

**Fix.** Before a successor is listed, each entry that waits for its predecessor's word is revised, so a router that holds that word cannot store it, and asks again
(`settle_choices_of` in `router/src/ddl/groups.rs`). That covers provisional collections too.

**Test.** `a_lost_groups_word_on_a_sharding_does_not_hide_what_its_successor_holds`, in `crates/router/tests/router/foundings.rs`, pauses the router at every step, and fails without it.

**Cost.** One write to the catalog for each such entry, when a loss is accepted.

## Independent check

By reading only. An entry that begins to wait after the walk can get no word from the lost group, and an interrupted acceptance merely revises the entries again. Nothing was found.
