# A third hunt: transactions, retries and time

*2027-01-05 · testing · record*

It found [a stale view in a transaction](../bugs/catalog/bug-transaction_reads_a_view_from_before_its_change.md), and early dates [after a freeze](../bugs/replication/bug-frozen_machine_stamps_early_as_it_thaws.md)
and [while a member is down](../bugs/replication/bug-slow_router_stamps_early_with_a_member_down.md).
These suspicions were dismissed, by reading unless a line says otherwise.

| Suspicion | Why not |
|---|---|
| An overtaken write and a transaction both get three grants | The model now has that rule, and finds no way. |
| A late step of a seat's move, or a restating, opens a seat twice or puts old rows back | Each needs a version above the seat's, and only one seating ever has a given version and move. |
| A deposed primary's ruling is false | One that changes a row waits for the log. One that does not states what is already durable. |
| A fence for every user misses a transaction that is already prepared | The session's users are listed again after the fence, and prepared ones count. |
| A published receipt changes a status, or stops a live write | It bars only numbers up to one that has been idle for an hour, and clears no committed bit. |
| A newcomer misses an expired write that its elder has passed | A client that has used a higher number retries no lower one, and late copies are stopped by their age. |
| A filter such as `{site: null}` has one owner, later two, and so two homes for its receipt | Both keys' receipts follow every move that parts or joins them. |
| A searched write commits at its old home after that range has moved | The home refuses a receipt that was planned by a stale route. |
| The roll call misses a write to a range that moved above the snapshot | The donor's answer covers its handover, so the scan is planned again. |
| A moved snapshot misses a document that was inserted at a range's recipient | The donor's page counts the move as a change. |
| A status shows a commit before its time has been foretold | A group calls it committed only after a decision, and every decision is foretold first. |
| A join moves the snapshot beneath the scan that feeds it | That scan is a reading, and is checked. In a later batch the open cursor forbids the move. |
| A statement that is given up while it waits for its turn leaves half a transaction | It has not run, and its client has no answer. One that is told of a failure aborts the transaction. |
| A twin's arrival slips past a pin, a kept page or a reader that waits for one place | The `_id` is marked as twinned before the prepare, which changes the plan and ends all three. |
| A dead witness's fast reading expires documents | It would also take the catalog primary's clock and the router's to be fast. |

The `promises` drill held with seeds 2200030 and 50101 at a200c8f, over 553,543 operations and 21 faults, with clocks jumping and groups coming and going.
