# Claims, recovery and admission each get an owner

*2027-01-10 · routers · current*

**Problem.** The next changes redesign claims, admission and the commit. A review of the hot path found that none of the three had one place to change.
A claim's state was in five places. Recovery from a lost group was a set of methods on `Coordinator`, which every later handle derefs to, so `self.worker.x()` did not show that a line rested on it.
And five functions in three crates each decided, by matching on a request, how it fares under load.

**What changed.** Calls are counted in the router's source. The hot path is `commit`, `transaction`, `operation`, `read` and `write`.

| | Before | After |
|---|--:|--:|
| Calls from the hot path into recovery | 64 | 46 |
| Different functions that they call | 33 | 24 |
| Files that make them | 21 | 20 |
| The same calls, without those that only read or compare the epoch | 45 | 32 |
| Rules for when a refusal may be reported | 2 | 1 |
| Places with a claim's state | 5 | 1, and the first command's wait |
| Matches on a request for its urgency | 5 | 1 |
| Lines of wakers in the router | 2 | 1 type |
| Doublings written by hand in the router | 8 | 0 |
| Lines of `send_round` that a plain write passes | 189 | 12, and 40 in `send_alone` |
| Lines of `call_by` | 51 | 23 |
| Lines of the router's source | 38,144 | 38,844 |

The number of files hardly fell: most of them need the epoch, since a snapshot and a commit each belong to one. The gain there is that every call is spelled out, and `layers.rs` fails on one that it does not list.
The source grew by 700 lines, which are imports, invariants and unit tests of the new types.

**Options.** Those that lost were rejected on paper.

| For | Chosen | Rejected |
|---|---|---|
| Reaching `Recovery` | `Coordinator` wraps it, lends it by `recovery()`, and derefs past it. It costs nothing, and `Recovery` cannot call `Coordinator` unseen. | One more deref, which hides the calls again. A borrowed view of `Coordinator`, which could call back up freely. |
| Fences | `commit/fences.rs` hides their documents from both `status` and `Recovery`. | Leaving them in `status`, which made the two call each other. |
| A refusal | Two entries: `overrule_successors` before any group is told, and `confirm_refusal` before a client is. | One. A router that settles for a primary tells no client, and would poll again for nothing. |
| The first command's wait | It stays in `Operation`, with no state of its own. | Putting it in `ClaimState`. A statement that fails drops its transaction, and must still wait for the claim before its error is shown. |
| `Stage::Claiming` | Deleted. It lasted from one lock of the session to the next, since the claim has run beside the statement. | |
| The line of commands that wait for a thread's turn | Left as it is, beside `Line`. | A third discipline in `Line`: it takes tenants in turn, and hands a start over where the others only wake. |

**The two rules for a refusal did differ.** The router that had prepared an attempt also gave up if all its groups had been replaced since. A router that settles one passed zero for "unknown", which was also the mark
of a router that had heard of no loss. So the shared function takes an `Option<LossMark>`. The hold points `AfterVotes` and `AfterFirstDecide`, which only tests use, were between the checks and now come before them.

**How we know that behaviour is unchanged.** `waybill-sim --seed N` prints a hash of every message and its time.

| Seeds | Compared with the commit before, after | Differ |
|---|---|--:|
| 0 to 199 | Admission; recovery; claims; and the write path with `LossGuard` | 0 |
| Ten from each of 21 families and five kinds of twin, 260 in all | Claims, and the last step | 0 |

The first set was a wrong guess: a seed's range chooses its family, so those 200 are all of one. No seed in either set accepts a loss. For that there are the router's own tests, and 500 seeds of `every_answer_stays_true_after_a_loss`.
Speed was not measured.
