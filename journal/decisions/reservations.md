# Reserving numbers, so that a single write takes one round

*2027-01-08 · transactions · superseded*

[Every write claims its number again](every-write-claims.md).

**Problem.** Every retryable write claimed its number from five claim replicas before it went to its group: two replicated rounds and six requests, for 85% of the main job's writes.
[Those fixes](../measurements/earlier-builds.md#what-the-fixes-since-59a52e3-cost) had cost a third of the throughput. The claim did two things. It refused a number that a transaction had used, which no driver needs.
And after the loss of a group it told the survivors which numbers may have run there, so that no retry ran twice. An upper bound serves for that.

**Chosen.** A write's claim can carry a *reservation* of the next 1,024 numbers, which is renewed in the background half way through. Accepting a loss copies the reservations to the catalog.
A router that finds its own there ends them, and reports what it used. A number inside one that is unreported three seconds later counts as old.

| Choice | Why |
|---|---|
| The reservation rides on an ordinary claim | A session's first writes through a router are refused just as before. So the tests of a misused number, which were expected to need the setting, pass unchanged without it. |
| Only a session's second write reserves | A session that writes once leaves nothing to end, and nothing wide if its router dies. |
| A router reports what it *finds* in the catalog | Reporting on hearing of a loss needs a rule for which loss a report narrows, and misses an acceptance that is abandoned. A name that has ended is final, whichever loss asks. |
| An idle session's ends after a minute, and all end when a router stops | That bounds whom a crash can harm. |
| A wide reservation holds up no transaction | A transaction's number is always claimed. |
| Each write claims while a group is seen to have been formed again | Or one that came just after the acceptance would be reported as from before it. |
| Routers' memory alone, with nothing stored | Not taken: a dead router would leave no bound. |

`claims_always=true` brings back the claim of every write. By itself the change [took the median write](anchors.md#what-each-step-gains) from 4.13 to 2.00 ms, and gave 17% more writes for each CPU-second.

## Three claim replicas first

A claim now goes to three, and to the rest after 10 ms or a decline. The first version always did so, and failed `no_transaction_waits_for_one_silent_group_nor_from_four_groups_on_for_two`: a group that nobody had asked
anything did not look silent, so the first claim waited for it. Three are now chosen only if each has replied within a second. An idle router asks all five, where the cost does not matter.
A write's claim goes to all five again, since [a check](../reviews/check-of-the-commit-path.md) found that its retry could otherwise run twice.

## Tests

No existing test changed. `crates/router/tests/router/reservations.rs` has a router that is alive, paused, dead, restarted, stopped or idle at the loss; a second loss; a forgetful catalog; and a reused number with and without the setting.
The simulator loses no group for good, so those stories catch the three new rules when they are switched off. The model `reservations` holds in 63,571 states, and breaks without any of its five rules.
It did not show a need to reserve afresh in a new epoch, since the catalog has the old reservation by then. The router does so all the same, for a catalog that forgets.

## A dead router's sessions

An independent check found that "up to 1,024 writes" was worse than it reads. A driver takes the same pooled session for each write, and keeps it after any error, so one pymongo client had 1,015 failures in a row.
A driver does discard a session whose connection closes. So a router now closes it once, for a write that only an unreported reservation makes old, and that client has one failure.
