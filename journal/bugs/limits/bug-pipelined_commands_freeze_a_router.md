# Pipelined commands froze a router

*2027-01-05 · limits · fixed*

**How it showed.** 120 costly finds, sent at once in 22 KB, stopped every other client of a router's thread for 25 s.

**Cause.** Each command may work for one budget before it first waits. One that ended without waiting was followed at once by the next.

**Fix.** A connection that has another frame waiting pauses first, as a long query does between slices. It does so whatever the last
command seemed to cost, since decompressing a frame or hashing a password is not counted as work.

**Test.** `frames_that_come_together_take_turns_with_other_clients` (wire).

**Cost.** One turn of the event loop between commands that were sent without waiting. Drivers do that only for unacknowledged writes.

## Independent check

The script passes, and the change to `Rig::run_for` loosens nothing. But the same finds on 60 connections, two on each, still froze the thread
for 21 s, and the groups aborted another user's transaction. So did 60 small compressed messages, from any user, for 18 s.

Now the executor gives each user (without `auth`, each address) one share of each round, and returns to the sockets after a quarter of a second of
counted work (`router/src/runtime/executor.rs`). Decoding a frame and hashing a password count as work. The other user's slowest find took 0.8 s, and its
transaction committed. The test is `one_clients_many_connections_take_turns_with_other_clients` (wire).

Twenty users, which one database's owner can make, still held a find up for 6 s. So all the users of one database have a larger share together, which
`one_databases_many_users_take_turns_with_other_databases` (router) shows. They can still hold up each other, as can clients at one address without `auth`.

A second check read the turns for a lost wake-up, and found none: a task that is put off stays marked as queued, even if its slot is used again, and the thread does not sleep while any is. A round ends
because each tenant has one share of it. A task that is put off keeps its locks and its memory for that round, which is at most one long step for each busy tenant.

A third check saw `frames_that_come_together_take_turns_with_other_clients` fail without its fix. It then staged costly finds and pipelines on 40 connections, and another user waited 1.6 s at most. But 40 costly
`createIndexes` or `create` froze the thread for 6.7 s, since a change to the catalog runs in a task of its own, which counted against nobody. That task now counts against its user, and the wait was 0.8 s.
`one_users_changes_take_turns_with_other_users` (router) failed without that. A fourth check read it, and found no fault.

Twenty busy users of one database held up another of its users for 6.4 s, at every command: one step each. Now the tasks that a round has put off are sorted by what their users have done of late.
`a_quiet_user_does_not_wait_for_each_busy_user_of_its_database` (router) failed without that. On an overloaded machine, the longest wait beside 20 busy users fell from 9.4 s to 5.3 s, and beside 60 it was 6.4 s,
where one step each takes 26 s. What is left is the database's share of a round, for each time that a command waits. A fifth check read this, and found no fault: the sort is stable, and it drops no task.

Users who all begin at once still have one step each, once, since nothing tells a costly command from a cheap one before it runs. That stays among the users of one database, and only who manages
those can add to them; they could as well drop the one who waits. No promise covers it: X17 leaves out the load of costly queries.
