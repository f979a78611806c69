# The router is async code on an executor of its own

*2027-01-04 · routers · current*

**Problem.** A router's work is long sequences with branches: find the route, install it in a group that lacks it,
scatter, read again, merge; or search, lock, seal, recall. The simulator must run the same code as the server, one seed
must give one trace, and CPU per operation is a headline figure.

**Options.** None was built but the last, so these are judgements and not measurements.

- *Hand-written state machines*, as the shard has. The shard's requests are one step that either finishes or waits and
  runs again. The router's are ten, and each would be an enum with a variant for every step.
- *Tokio.* Tasks would move between threads and wake each other, and the simulator would need a patched runtime.
- *`async` functions on a small executor inside the core.* The compiler writes the state machines. The executor is a
  slab of tasks and a queue, about a hundred lines, and runs them in the order that they were woken.

**Chosen:** the last. Each thread has its own executor and its own links to every node. Threads share the clock, the
routes, sessions and cursors under short locks, and never wake each other: a statement that finds its transaction in use
on another thread looks again in a millisecond. Only drivers that run statements in parallel meet that.

## What follows from it

- **Cancelling is dropping.** A closed connection or an expired `maxTimeMS` drops the command's future. Destructors
  cancel its requests, abort its transaction and close its cursor. A commit or a catalog change is a task of its own.
- **No timer for a request.** One sweep over all that are in flight resends, reports stalls and gives up.
- **No copy of a request.** It stays in the table of flights and is lent to the driver to encode.
- **Silence is counted in pings, not seconds**, so a router that was paused does not wake up and blame every group. A
  silent primary is still sent requests, in case it can hear: it may hold locks that a `Release` would free.

## Status without a token

"Aborted" needs a refusal from every group, and that includes groups that do not exist yet. The router writes the ID to
the catalog and then reads the list of groups; `addShard` lists a group and then polls it for every ID written so far.
Whichever comes second sees the other. It costs a small document for each such answer, kept for ever, and those
answers wait while the catalog elects. "Committed" needs no catalog.

A token that names no group counts as none. It looks like proof that the transaction only read, but replies to parallel
statements can overtake each other, so the driver's newest token need not be the router's. A read-only commit that
reaches another router is therefore told to run again, which is harmless.

## Bugs found

- A group checked a statement's route before checking whether it was a repeat. If the reply was lost and a range then
  moved, the router was told "stale", planned again, and sent different statements under the same sequence number,
  which the group answered with the old reply. Found by reading the two sides together; a test now shows it.
- A transaction whose only write searched every group and matched nothing had no group to vote, so its commit succeeded
  and its status was "aborted". It now appoints one group to record the commit.
- `explain` named no index on a router whose cached route was older than the index. Found by the driver tests.
