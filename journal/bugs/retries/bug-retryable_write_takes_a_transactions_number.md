# A retryable write took a transaction's number

*2027-01-05 · retries · partly fixed*

**How it showed.** A transaction and a retryable write were sent with one session and number, to different groups through different routers, and both took
effect. There was no fault. No stock driver uses a number twice.

**Cause.** Only transactions claimed their IDs, and only the group that applied a retryable write knew its number.

**Fix.** A retryable write claims its number from the session's [seats](../../decisions/one-fate.md) before it runs, once, as if it were committing. All its copies claim as one
attempt, so a retry is granted on any router. If a seat has given the number to a transaction, or a higher one, the write gets `TransactionTooOld`. A
transaction that comes second is refused as it would be by another transaction (`claim_for_write` in `router/src/transaction/claim.rs`).

**What remains, and why no fix exists.** The write goes on without three rulings if those seats' groups are short of room, or for half a second have
had no primary or have not answered. `tests/bugs/retryable_write_takes_a_number_without_its_seats.py` shows both taking effect then. Promise 5 demands it:

1. Group C is electing. A transaction in group A must commit, and C does not hear of it.
2. C is back, and all the other groups are electing. A write to C through another router must be served.

Neither C nor that router can tell this from a story with no transaction, so the write is applied in both or served in neither. Waiting for three seats was built
and tried. With two groups of three stopped, or one of two and the catalog, the healthy group took 0 of 4 ordinary inserts, where it had taken 4 of 4.
That harms every driver in an outage, to stop what no driver does, so it was taken out again.

**Tests.** `a_number_names_one_run_whichever_groups_and_routers_it_reaches` fails without the fix. `a_retryable_write_needs_only_its_own_group`
guards promise 5. The model's `an_id_has_one_fate` has a write that hears from a majority.

**Cost.** It falls on every retryable write, which is nearly every write that a driver makes outside a transaction.

- One more replication round, and five small logged rows for each command. These are medians of three alternate runs of 5 s, with five groups, on a machine that
  was busy with other work. They are of the build that waited for three seats, which sends the same messages.

  | Main job | Before | After |
  |---|--:|--:|
  | At 3,000 writes a second: median write, ms | 1.6 (1.2 to 5.1) | 3.6 (2.5 to 7.2) |
  | Flat out: writes per processor-second | 1,652 (1,555 to 1,893) | 1,414 (1,284 to 1,651) |

- While three of a session's seats are silent, each write waits up to half a second, until its router has known them to lack a primary for that long.
- Each session that ever makes one leaves five rows of about 40 bytes, for good.
- A write that is overtaken by a later transaction of its session is now refused whichever group it is for, as on a MongoDB replica set.

A seat's row has one more field.

**An independent check** had both take effect with no outage at all, three times in three, by sending the write to a router that had just started. Its links
had not yet been answered, and it took that for groups without a primary. A link that broke for a moment did the same. A write now waits for a
group until that has lacked a primary for half a second (`a_retryable_write_waits_for_seats_whose_links_have_only_just_gone_down`).

- With two and with three groups, stopping one other group or the catalog failed no insert, and none took over 0.03 s. Stopping two failed none either, and
  the longest took 0.56 s.
- The argument above holds, but it shows only that two promises conflict, and only once several groups are out at a time. A transaction meets the same conflict, and waits.
- A retry after a status query is answered as before. Moving seats and full disks were only drilled.
- **Parallel writes on one session failed more often.** Of 120, sent three at a time to three groups, 42 got `TransactionTooOld` and changed nothing, where none had. The seats
  could not tell such a write from a replay of an old transaction's number. Each now also keeps the highest number that it has granted to a transaction, and grants a write any above that.
  The test is `a_retryable_write_may_be_overtaken_by_another_in_another_group_but_not_by_a_transaction`, which fails without it. The model has this rule too, and breaks without either half of it.

**A later independent check** read that rule. A seat that has granted a number to a write holds that number as the write's, or a higher one, so no transaction gets it. One that has
granted it to a transaction, or to a rival, never lowers its mark, so no write gets it. A ruling that changes no row still waits for the log. No way was found for both to have three grants.

**A third check** asked whether a write could wait for its seats only in outages that one or two elections cannot cause. It built nothing, for these reasons.

- *With two groups no design can.* The story above needs only the other group and the catalog to be electing. With three groups, some two of the four hold three of
  the five seats, wherever those are put. So the script's case stays either way.
- *From four groups on it can*, but only by holding up every driver's writes to a healthy group while three others are out. The `others-serve` and `untouched-stalled` checks both forbid that,
  whatever the number of outages, so they would have to be loosened. It would trade a broken promise that no driver meets for one that all do.
- *No reply is false.* The transaction and the write are each acknowledged and applied once, and the status is `committed` for good. What fails is a refusal of a client's own misuse.
  (That held only if the transaction committed. One that aborted [could be acknowledged](../transactions/bug-commit_is_acknowledged_for_a_write_that_took_its_number.md), until a later fix.)
  A transaction that was called `aborted` is fenced in every group, so its number is refused even without seats. One that was only told `TransientTransactionError` is not.
- *Waiting only on suspicion* has nothing to go on. The group that missed the transaction sees the session's next number, as it does for every ordinary write.
