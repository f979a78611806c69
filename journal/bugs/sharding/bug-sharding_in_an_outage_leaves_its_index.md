# A `shardCollection` that met an outage left its index behind

*2027-01-05 · sharding · fixed*

**How it showed.** The collection's group had no primary for longer than the command waits. The collection was then never sharded,
but it gained the key's unique index.

**Cause.** The command withdrew its key after any failure, and not the build that it had begun, which any router then finished. The same
happened with no outage if a command had been refused for a duplicate, and another router began the index again before the key was withdrawn.

**Fix.** A key is withdrawn only after a refusal, and only from an entry that has gained no index for it since that try began. After an
outage it stays announced, the command says that its outcome is unknown, and its router goes on with it. If that dies, the balancer does.

**Test.** `sharding_that_meets_an_outage_ends_with_both_its_key_and_its_index_or_neither` and
`sharding_is_not_refused_once_another_router_has_begun_its_index_again`, in `crates/router/tests/router/changes.rs`.

**Cost.** While the outage lasts, the collection is still unsharded and already refuses an array in the key.

**Independent check.** By reading only, for a key that is withdrawn after its index was begun. Nothing was found.
