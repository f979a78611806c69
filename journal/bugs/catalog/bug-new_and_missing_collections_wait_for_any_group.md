# New and missing collections waited for any group

*2027-01-05 · catalog · fixed*

**How it showed.** While one group elected, a retryable update or delete in a missing collection waited for it. So did some first inserts.

**Cause.** A write that is told "no match" must never take effect, so every group was given its receipt. A new collection's group was chosen by its id alone.

**Fix.** A new collection goes to a group that has just shown that it has a primary (`router/src/runtime/silence.rs`).
A miss still tries every group. If one is silent, it leaves its receipt only with the groups that the name's entry lists, or with any one if that lists
none. It then revises the entry to list them, and answers only if the name has stayed unused. Whoever makes the collection, renames onto the
name or forgets it must replace that revision, and passes those groups' receipts on (`router/src/write/missing.rs`).

**Tests.** All of `crates/router/tests/router/missing.rs`. Three fail without the fix, and the last if the entry is not revised.

**Cost.** One more round trip to make a collection. During an election a miss, or the making of a collection, takes a quarter of a second more.
A session that has missed counts as having written under
every name, so every move carries it. Not measured.

**What still waits.** A write under a name whose entry lists the silent group: it held the name's last collection, or took such receipts, in the last
hour or so. That group may have run a copy of this very write, and alone has its receipt. Any answer given without it could be false.

**Independent check.** Read for a write that is told "no match" and later takes effect: against a creation, a rename onto the name, a view, forgetting, and a holder's
removal. Each must replace the revision, and passes the receipts on after reading it. None was found. But a crowd of misses [starved the name's first use](../retries/bug-misses_keep_a_collection_from_being_made.md), which is mended.
