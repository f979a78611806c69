# A range arrives on every disk of its recipient, or not at all

*2027-01-10 · lost-groups · current*

It replaces [kept ranges and refills](../bugs/lost-groups/bug-vouched_recipient_lacks_a_range_that_it_forgot_receiving.md).

**How we knew.** A move put old documents on only two disks of three. Vouching for the third then lost them, however old they were. 0.4.0 had the donor keep its copies meanwhile, and
send them again. That was a second replication protocol, and each exception to it became a bug: ten scripts came of it. The worst two were still open. A member that died during
a move with `waitForDelete` cost 2,968 of 3,000 documents, and an image from before a move answered with 1 of 101 and no error.

| Option | Result |
|---|---|
| Mend each exception: split a kept range, guard its `_id`s, hold a removal back, build indexes again | Not built. It leaves `waitForDelete`, zones, a full donor and every image uncovered |
| Read the range from the donor's history | Tried for 0.4.0. It works for five minutes after the move |
| **Hand over only when every member has the copy, and refuse what a vouched disk cannot prove** | Chosen. Seven open scripts pass. No range enters a group that has a member down |

We had turned the last one down because one member would stop every drain into its group. It need not: a drain shares the ranges among the other groups, and waits only if there is none.

**The first rule.** After the first pass the recipient logs a note, and the router asks until every member has it. The donor's later changes are writes, which a vouching may give up.

**The second.** A vouched group installs no definition that gives it keys by a move, unless it has them or that note. It checks this itself, since any router's `Install` could come first and hide the difference.
The operator accepts the loss with the command that accepts a lost group, and the ranges go on record for `restore --lost-group`.

## What the prototype had wrong

A test found the stuck rename. The rest came from reading.

| Its guess | What was wrong | Now |
|---|---|---|
| A raised `placed_at` means acceptance | Trimming the list of moves raises it too, so a range was served as empty once its move had been trimmed | Acceptance has its own row. A list that may have been trimmed proves nothing |
| To refuse the new definition is enough | The group went on serving the old one, so a stale route could write to keys that had since left | The old one is fenced, in a form that format 31 can read |
| The note is on all disks once they have all that was majority-committed when it was staged | The note itself was not yet among that | The wait begins with the second request |
| A recipient that is asked for the note has the first pass | It may have gone back to an image since the last batch | Routers hold that request until the group is reconciled, which calls the move off |
| Each request may wait for the members afresh | A member that is always a second behind would never do | The time of the note is remembered |
| A move with no note counts as whole before format 31's gate | Half a copy would be served | It is refused, unless this primary saw the move from its start. Acceptance keeps what is there |
| Only that collection fails | Writing off a global index failed the group's reconciliation, and a stuck rename failed every listing of the catalog, and so the acceptance | Both go on. The rename is refused, or called off |

On a real cluster, `restore --lost-group` then refused to bar the repeats of its writes, because the group had no successor. It now goes by the count of losses.

## The upgrade

A cluster of format 31 may hold kept ranges, and its processes may keep more while builds are mixed.

| Option | Why not, or why |
|---|---|
| Ignore their rows, and tell operators to wait | The first upgraded primary deletes the copies |
| Refuse to start on such a store | A row can arrive through the log afterwards, and a rolling restart itself takes members down |
| Keep the refill for one more release | It installs the definition before the documents, so the second rule would wait for `finalize`, and its open bugs would stay |
| Send the range again by a move's own steps | It fails if the disk never heard of the collection, or if an old primary has installed the definition |
| **Leave the copies alone, and hold `finalize` back** | Chosen. Going back stays possible for exactly as long as it could be needed |

So the new build only reads those rows, and releases a range once every member has it. If its recipient is vouched for first, new routers leave that group unreconciled and say to go back.
That takes a member that is down through an upgrade, and then two lost disks. A primary of 0.4.0 still lets go in the cases that it always did. A cluster of format 30 has no such rows, and the second rule covers its moves.

**Cost.** Two round trips to the recipient for each move, one of them logged. That was not measured.

**What is left.** A range that left and came back since an image is served as the image has it, which lacks only later writes. A successor that is vouched for before it has heard of a collection refuses ranges
that its predecessor had already lost. A loss cannot be accepted until the upgrade is finalised.

**Tests.** `crates/router/tests/router/arrivals.rs` vouches for an image from every step of a move, at three delays, in place of a model. `kept_ranges.rs` and the script `upgrade_loses_a_range_that_the_last_release_kept` cover the upgrade.
