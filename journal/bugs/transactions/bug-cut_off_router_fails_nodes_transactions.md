# A router that is cut off fails Node's transactions

*2027-01-09 · transactions · fixed*

**Found by** an independent check of drivers, 2027-01-09. Release 0.3.0 has it too.

**How it showed.** After a pause of four seconds in all the nodes, `withTransaction` gave up with a `MongoNetworkError` that had no label.

**Cause.** A router that hears from too few claim replicas closes the statement's connection. The first that closes makes Node's driver clear its pool, and it labels no error of a connection from before that.

**What was weighed,** by reading alone. Nothing was built.

| Option | Why not |
|---|---|
| Send an error with `TransientTransactionError` | That says that the ID will never commit, while it may be open on another router |
| Refuse with `ShutdownInProgress`, as a stopping router does | It covers only new work, and not the statements that are already waiting for their claims |
| Hold the statement until the claim replicas answer | A router that stays cut off would keep its clients from one that is well |

**The fix** came later, and has [its own page](../../decisions/drivers-through-cuts-and-restarts.md).

**Tests.** The script, and `frontend.rs` (wire).
