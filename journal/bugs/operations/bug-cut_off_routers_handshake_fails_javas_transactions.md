# A cut-off router's handshake fails Java's transactions

*2027-01-09 · operations · fixed*

**Found by** the independent check of clients, 2027-01-09. 0.3.0 has it too.

**How it showed.** After a pause of six seconds in all the nodes, `withTransaction` gave up with error 6 and no label, in a Java driver that polls. It showed in about every second pause.

**Cause.** A cut-off router fails every `hello`, so that drivers leave it. A driver that polls has not noticed yet, opens a pooled connection, and passes that handshake's error to the application.

**Not attempted.** Answering a pooled connection's `hello` needs the router to tell it from a monitor's, and behind a load balancer that failure is what moves the client on. Nothing has run on such a connection, so it is safe to run the work again.

**The fix** came later, and has [its own page](../../decisions/drivers-through-cuts-and-restarts.md).

**Tests.** The script, and `frontend.rs` (wire).
