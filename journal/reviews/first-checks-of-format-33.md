# The first checks of format 33

*2027-01-10 · testing · record*

Three independent checks tried release 0.5.0, and four tried the fixes that followed it. Each had the brief, the promises and the known bugs. All ran on `quick` builds, on a machine whose load was 25 to 95.
The first three were given an hour, and ended after 35 to 45 minutes. The kinds are model-labelled: lost data, a wrong answer, security, a hang, or another promise.

## Of 0.5.0

| Part | What held | Found |
|---|---|---|
| The core, with a record against the promises | 30,000 transactions, 9,900 writes, 12,300 reads and 7,700 statuses under 140 faults, with logins, groups of five, wrong clocks and bad disks. 30,000 commands under overload and 56 faults, of which 4,644 got 462. 19,700 commits replayed on MongoDB | 2 wrong answers, with no fault |
| Clients | 53,000 calls of four drivers under 60 faults. 303,000 Go transactions through 23 outages. 5,541 commands beside MongoDB | 1 loss, 1 wrong answer, 4 broken promises, and 2 bugs of Node's alone |
| The operator's tools | 27,700 writes through 47 reshapings and 65 faults. 62 changes of members. 150 random collections through backup, archive and export | 1 of security, 1 hang, 2 broken promises |

## Of the fixes

| Part | What held | Found |
|---|---|---|
| Restores and rights | A rolling upgrade under load and faults. 224 reads of views at a past time. 28 kinds of ordered transaction. Every file of an archive, damaged in three ways | 7, of which 3 were made by the fixes |
| Shard keys | 276 switches under 33,000 writes and 31 faults. 360 batches under spanning indexes | 7, of which 2 were made by the fixes |
| The standby | 23,447 operations under 55 faults. 17 kinds of command raced with a switch. 49 fenced IDs | 6, of which at least 1 was made by the fixes |
| Retries and drivers | 220,000 calls of four drivers through 3 pauses, 7 cuts, 3 rolling restarts and an upgrade. 56 retries sent by hand across moves, elections and a restore. 62 lost replies | 4, of which 2 were made by the fixes |

**Every family of fixes was broken by its first check, within half an hour.** The second fixes have had their scripts and tests, and no check of their own.

## The leads that were tried

| Lead | What came of it |
|---|---|
| Asynchronous PyMongo's bulk write; Node's batch without a number; `loadBalanced` under faults | Each became a bug, and is fixed |
| Node labels a plain `updateMany`'s network error | Seen once. It has no script |
| Making a view reads all of its database's | True: 500 views took 15 s, and 39 s after 1,500 others. It has no script |
| Pruning races a new listing | By reading, it needs `--keep-days` shorter than one base takes |

The others were not tried: a real 462 for a commit, a `getMore` or a stream; frozen machines; errors from the device; a vouching during a drain; and those on size.

## Seen once, with no script

- A retried `findAndModify` can project another value, if its collection was replaced by one with another collation.
- `--lost-group` puts back a document whose `_id` was inserted and deleted within one transaction, which leaves no deletion on record.
- With a permit of their own, a `readWrite` user can drop a shard key's last index, or create `system.views`.
- An early vouching must be repeated if the survivor restarts first.
- A damaged header of an archive, or its spare, is never written again.
- `import` stores a legacy `{$regex, $options}` as a document, and leaves `+1.200` as text under `--decimal-mark comma`.
- A source that outruns its standby is stopped while that is far behind. Under a storm of changes to definitions, switches took 29 and 46 s.
- By reading: Go's changed retry runs twice if it straddles `finalize`; `$currentOp`'s ID with another existing user gets `aborted`; and automatic encryption may change a retry's digest.
- A stream's resuming `aggregate` waits at the gate, so a long overload may end it.

## Tests that were changed

| Test | The check's verdict |
|---|---|
| `test_a_transaction_reads_one_snapshot_in_every_group`, as 0.5.0 left it | As strict as the guarantees allow. Its companion often compares no values, so a third test was added |
| `vouched_group_sweeps_a_document_whose_former_key_has_moved` | Weaker, and rightly: serving that document could undo a deletion. No code was changed |
| `packs.rs` and `kept_ranges.rs`, once format 31's gates were open | Weaker. The first now packs loose rows again, and the second vouches for the member that lacks the range |
| `test_archived_outcomes.py` | Stricter on bases. Nothing now covers pruning the packs that 0.5.0's bases share |
| `frontend.rs`, on a router that gives up | Inverted by design. Nothing there checks that PyMongo, Go or Java get a closed connection from one that is not giving up |
| `test_grey_failures.py` | Weaker: its count of routers passed on a passing absence, and so missed a cut-off router that drew its clients back |
| `test_refusals.py`, and the tests of `let` | As strict. But `Client::write_all` declares dummy digests, so most tests of the router cannot see a mismatch |
| `test_cut_off_streams.py` | A tighter deadline. It no longer tests the label after 30 s with every router cut off |
| The standby's tests | None is weaker |
| Three tests of 0.5.0's recipe for changing a key | Deleted, with no check |
| Two tests in `test_reused_numbers.py`; the retry in `test_archive.py` | Not checked. Those cut an 8 MiB write where they cut a small one, and this repeats its statement unchanged, since other copies are now refused |
| `long_batches_receipts_depose_a_primary` | Unchanged, but its short retries are now refused, so it may no longer reach its trigger. It needs restaging |
| The simulator's list of errors that faults explain | Not checked. It gains error 100 for `moveChunk`, which the manual promises. Seed 234 met it, with a member of the recipient that had lost its disk and was cut off from its primary |
| The first `hello` of a cut-off router, in `frontend.rs` | Not checked. It must now take 45 to 100 ms, where it had to take over 200. That follows the fix for a restart after a cut, and is why a wide threshold draws clients back |
| `stays_committed`, `numbers.go` and `check_flood.go` | Their excuses are deleted. The flood has not been run since |

Still loosened: the crowds in `backlogs.rs`, and the brief's three drills, which do not judge the other traffic's p99. The three failures that were never traced are still not.
