# Writes that found no collection kept it from being made

*2027-01-05 · retries · fixed*

**How it showed.** While an unrelated group elected, 400 clients polled a missing collection with retryable updates. The insert that would have made it
waited for seconds, and in one run of three for over four.

**Cause.** During an election [each such write revises the name's entry](../catalog/bug-new_and_missing_collections_wait_for_any_group.md). A new collection is stored only over
the revision that its router read, several round trips earlier.

**Fix.** A miss revises an entry that already lists its groups only if that has stood unchanged for 200 ms. Any other revision in that time serves it as well. So
however many there are, and through whatever routers, they leave gaps of that length (`router/src/write/missing.rs`). The insert then took 0.3 to 0.4 s.

**Test.** `a_crowd_of_misses_does_not_keep_the_collection_from_being_made`, in `crates/router/tests/router/missing.rs`. It fails without the fix.

**Cost.** During an election, a miss takes 200 ms more. A creation or a rename whose own steps always take longer than the gap can still be held up.

**Independent check.** By reading. A miss still returns only after a revision that is later than its receipt. Nothing was found.
