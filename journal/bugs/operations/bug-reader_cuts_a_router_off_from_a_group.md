# A reader cut a router off from a group

*2027-01-05 · operations · fixed*

**How it showed.** A `let` variable with a deep JavaScript scope, used deep in an `$expr`, made a request that the node
could not decode. It closed the link, and the router sent the same request first on each new one, so everyone else's
requests waited.

**Cause.** The router's check of depth did not enter scopes (see [the same hole in
updates](../limits/bug-one_deep_update_destroys_a_group.md)), and any message that did not decode ended its link.

**Fix.** Scopes count. And `RouterMessage::decode` and `NodeMessage::decode` read the ID from the front of a request or
reply that does not decode, and fail that request with `Undecodable` (900010), on relayed links too. For a write that is
the command's error and not one of its `writeErrors`, since its outcome is unknown.

**Test.** `test_deep_javascript_fails_only_its_own_request` in `tests/test_containment.py`, the tests in
`protocol/src/undecodable.rs`, and `a_request_that_cannot_be_decoded_is_answered` (shard).

**Cost.** A new variant of `Request`, so a new format version.

**An independent check** tried deep `let` variables in filters, projections, deletes and joins, and deep results of
`$group`, `$reduce` and `$graphLookup`, at 16 depths. Each succeeded or failed with 15, and no log spoke of a message
that did not decode. It only read the code for one that does not.
