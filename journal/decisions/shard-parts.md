# The shard is eight parts, and its handlers borrow them

*2027-01-08 · transactions · current*

## The problem

`Shard` had 58 fields, 50 of them open to the crate, and 267 methods in 39 files. Nearly all took `&mut self`, so no signature said
what one might change. Counting who touched what showed `overlay` in 31 files and the prepared transactions in 27, and 29 files that
called each other in one cycle. Staging an edit called up into migrations, and the work budget's file ran requests.

## What was built

[ARCHITECTURE.md](../../ARCHITECTURE.md) has the parts. No field of one is visible outside its folder. Others get read-only accessors and
methods. Two methods hand out a `&mut`: the operators' counters, and the sizes that an entry will log.

| | Before | After |
|---|--:|--:|
| Files with an `impl Shard` | 39 | 1 |
| Longest file, in lines | 892 | 485 |
| Places that build a reply's gate by hand | about 60 | 1 |
| Lines in the crate's `src` | 17,400 | 20,500 |
| Functions with more than seven arguments | 0 | 67 |

Of the 63 functions in `serve` that take a part, 47 can change four or fewer. Three can change all eight: the two that dispatch, and
the one that serves a migration's steps.

The move was made by a script that was run again from a clean tree after each correction. About forty cuts, and many small edits, were written by hand, in
terms of the old `self`. The script then gave each method to the part whose folder it was in, worked out from the call graph which other
parts it needed and whether mutably, and rewrote the signatures and calls. So the protocol could be reshaped at the same time: the
script was simply run on the result. Clippy's `needless_pass_by_ref_mut` then found no borrow that was wider than it need be.

528 seeds, 24 from each of 22 families, gave the same `trace_hash` before and after, and the golden formats did not change. The
simulator never reads ahead, so that path rests on the compiler alone. Speed was not measured.

## How a handler gets its parts

Only the first of these was built.

| Option | For | Against |
|---|---|---|
| **One argument for each part** | Each signature is exact, also as to reading or changing | Up to 13 arguments, and most of the 3,000 new lines |
| A struct of borrows for each family of handlers | Short calls | Each function gets all that its family needs. For writes that is seven parts of eight: `Shard` again |
| One context with `Env` and `Log` | Two arguments fewer nearly everywhere | It hides whether a function can stage a row, which is what a reader most wants to know |

## What did not fit the plan

- **One `Observer` was not enough.** An abort concerns the scheduler and not the migrations, and it must take a request out of a lock's
  queue at once. So `txn` has a second trait, `Waiters`. Queueing the aborts for later was not tried: it would change the order in which
  locks are passed on.
- **A ninth folder, `base`, has no state.** `Halt` names `Wait`, which names a lock, a check of the lead and room on a link. Every part returns it.
- **Much of "migration" is data.** Sizes, growth, orphan ranges, the listing by shard key and the group's being closed are read by
  every statement or written with every version. The feed of sessions is the ledger's. `Migrations` keeps only what is on its way out.
- **The marks are the log's**, since the ledger and the jobs both move them, in one row.
- **Reviewing a waiter ran requests**, and so needed everything. It now returns the request, and `shard/run.rs` runs it.
- **`txn` is one folder, not `locks` and `commit`.** Aborts, leases and shared increments each change both.
- **What a request has seen is still a `Cell` in the overlay**, so `&Log` can raise it, and the work budget is still in `Env`, since it
  spans requests. A read also needs `&mut Data` for the caches, `&mut Log` to raise the clock, and `&mut Transactions` to note a conflict over
  a shared document. All five must change before a read can leave the thread.
- **A write outside a transaction takes its `Session` out of the ledger** and commits to it in `serve`.

## The assertions

Each checks what only this crate's own code could break. Three stronger ones were considered and left out, since input could set them off,
and would then stop each primary in turn:

- that a version is later than the one before it: after a group is lost, a commit's time may be a guess;
- that an edit's index entries name its document: they may come from a stored prepare record;
- that a range which has been handed over is no longer owned: the next definition comes from a router.

So those of `env`, `migration` and `jobs` are narrower than their invariants. The two that a rule of the simulator can switch off, a write
above every read and one vote, go quiet with that rule, so that the checker still has to catch the wrong answer by itself.
