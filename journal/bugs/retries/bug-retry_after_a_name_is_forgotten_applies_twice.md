# A retry applied again once its dropped name was forgotten

*2027-01-05 · retries · fixed*

**How it showed.** A client froze for over an hour after its insert, whose collection was dropped. Its retry, with a fresh time, ran again
in a new collection of that name, in another group.

**Cause.** Only the dropped name's entry said which groups knew the session, and the catalog had let it go.

**Fix.** Before a router lets the entry go, it passes the name's sessions from those groups to every group (`router/src/ddl/forget.rs`). Those that
expired earlier have been [published](bug-expired_sessions_slow_every_move.md) already, and a group that joins later is given both kinds. So
a new collection still waits for no group but its own.

**Test.** `a_retry_with_a_fresh_time_does_not_run_again_once_its_name_is_forgotten`, in `router/receipts.rs`.

**Cost.** Each name that is forgotten takes a pass over the live sessions of its groups, in the background. No name is forgotten while a
listed group is down. Not measured.

**An independent check** ran the script, and otherwise only read the change. It found nothing.
