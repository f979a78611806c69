# A sharding beside a conversion left a unique index with duplicates

*2027-01-09 · catalog · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. No release had it.

**How it showed.** `collMod` made an empty collection's index unique while `shardCollection` gave it another key. Both succeeded. Each group then stored the same unique value, and every backup was refused.

**Cause.** Sharding judged an index as it was, and not as its running conversion would leave it. A collection with documents waits for builds and asks again, but an empty one does not.

**Fix.** `once_converted` gives those indexes as they will be. A shard key and a new index must both pass against them.

**Cost.** A sharding is refused (72) even if the conversion then fails.

**Test.** `an_index_that_is_being_converted_rules_out_what_a_unique_one_does`, in `crates/catalog/src/conversion.rs`.
