# One class for each error code

*2027-01-09 · operations · current*

**The problem.** Which errors pass, which are final and which leave the outcome unknown was listed in many places. A stream on a cut-off router had stayed silent because two lists disagreed.

**The choice.** There are two homes. The router's `error.rs` classifies the codes that Waybill makes: `is_outage`, `is_transient` and `may_have_run`. The client's `is_passing` classifies what any server may tell a tool.
One home for both would make the client know Waybill's insides. The lists in `wire/fail_point.rs` and `wire/reply.rs` that remain are MongoDB's, for codes that only a fail point makes.

| They disagreed | Who could meet it | Now |
|---|---|---|
| A stream's label lacked overload (462), its `aggregate`, and a failure to check roles | An application's stream ended, or began again from the present | `is_outage` |
| A commit that was turned away before it reached the core had no label | A user who may not write took a repeat of a commit for a failure | Any outage makes a commit unknown |
| The audit log's unknown outcomes lacked overload, `RequestStoppedPrimary` and `Undecodable` | A change that may have been made was rationed as a mere attempt | `may_have_run`, which writes use too |
| The messages that quote no document lacked error 91 | A user who may not read was not told that the router is stopping | `is_outage` |
| The backup tools lacked 13436, which the client repeats | `migrate` stopped while a MongoDB member was recovering | `is_passing` |
| `cluster` commands with `--dir` took overload for a refusal | An operator had to repeat the command | `is_passing` |

The first two have tests. The others were found by reading.

**Left as it is.** `cluster` commands with `--uri` send once, and exit 1 with the true error.
