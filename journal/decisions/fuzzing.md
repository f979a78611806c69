# Fuzzing

*2027-01-04 · testing · current*

`make fuzz` runs each target below for an hour under libFuzzer; `make fuzz ARGS="60 query query"` runs one for a minute on
two cores. It needs only the stable toolchain. Overflow checks are on. There is no address sanitizer, so a memory error in a
C library (zstd, decNumber, PCRE2) shows only if it crashes. `make test` replays every finding and a small corpus, in about a second.

| Target | Input | Runs on |
|---|---|---|
| `wire` | A client's bytes, and a login's two messages | A router with no groups |
| `commands` | Up to 12 commands, after which a primary is killed | A simulated cluster of real cores |
| `bson` | Bytes | Validation, keys and order, checked against the `bson` crate |
| `query` | A filter, update, projection, pipeline or index, and documents | The query language, with spilling |
| `inflated` | The same, with a few lists, strings and paths made long or deep | The query language, at up to 1 MiB a part |
| `regex` | A pattern from a grammar, and up to 4 MB of text | PCRE2, whose branches are not seen |
| `messages` | Edits to real messages: router to node, node to router, member to member | That cluster, during work, an election and a resync |
| `log` | Edits to a log's files, mostly with the checksums mended | Recovery, reading, applying and appending |
| `restart` | The same edits, to one member's log or to all three | That cluster, as the group restarts |

Time and memory are failures too: 2 GB, a minute, or far longer than [the work that was counted](work-budget.md).

Random bytes seldom decode, and a message that names the wrong run of a member is ignored. So the last three edit what the
real cores wrote. That also keeps them up with the code: a new message is attacked as soon as the simulator's workload sends
it. Likewise the mutator's words are all that the source quotes, and its seeds are the golden cases, `listCommands`, and
whatever `tests/record_commands.py` has seen the driver tests send.

The price is that **a saved edit drifts**. When the protocol changes, it lands on another byte, and may stop reaching its bug.
It is then only one more input. One finding had drifted within ten minutes.

## The runs

On two 8-core virtual machines. The first 4.9 hours of CPU ran while commands and messages were still being added. The last
campaign ran for 20 minutes on the code as it stood once range moves and views were in, and then for a minute and a half more
on that code with every fix, which found nothing. Edges are those of the 20 minutes, and count libraries' too.

| Subject | Target | Earlier executions | Last campaign: CPU minutes | Executions | Edges | Findings |
|---|---|---|---|---|---|---|
| Wire protocol | `wire` | 18,300,000 | 21 | 8,400,000 | 10,187 | 0 |
| | `commands` | 668,000 | 62 | 499,000 | 45,872 | 0 |
| BSON | `bson` | 3,700,000 | 64 | 4,690,000 | 21,439 | 0 |
| Query language | `query` | 4,200,000 | 64 | 1,960,000 | 19,980 | 0 |
| Internal messages | `messages` | 795,000 | 62 | 396,000 | 48,628 | 7, all fixed |
| Log recovery | `log` | 2,500,000 | 21 | 3,210,000 | 1,649 | 0 |
| | `restart` | 151,000 | 41 | 166,000 | 29,776 | 0 |

`messages` was still finding something every few minutes when it stopped, and longer runs did find more. Each of
the seven was run again on the code that it was found on, plus its fix.

## What it found

Nothing that a client can send made a process panic. The earlier property tests had been over that ground. Everything below
took a forged message or an edited log, which the cores had trusted since the links and the log have checksums.

| Found by | Bug | Fix |
|---|---|---|
| `messages` | Malformed BSON in a request, a reply or an entry panicked in four places. As a stored row it would have crashed each primary in turn. | Documents are checked as messages and records are decoded, and as rows are read. So are keys. |
| `messages` | A heartbeat that claimed a commit beyond the log panicked inside raft-rs. | It is not believed. Nor is an append whose terms are impossible. |
| `messages` | One attempt, prepared under two transactions' names, overwrote the first. Two stored records did the same. | The second is refused; the records count as damage. |
| `messages` | A catalog entry with a bad shard key panicked the router that read it. | Ranges are checked as the entry is read. |
| `messages` | A term at the very limit of what decodes left the group unable to elect. The limit was itself an earlier fix. | A leap of more than 2^36 terms is ignored. |
| `messages` | Times, counts and sizes near 2^64 overflowed in eight places. A release build would have wrapped. | Bounded as they are decoded, or saturating. |
| `log`, `restart` | Entry 0 panicked recovery, and a sync numbered 0 or 2^64 - 1 overflowed in three places. | They count as damage. |

A later hour of `messages` found two more. Both inputs had drifted by the time they were fixed, so ordinary tests stand for them.

- The sizes of the files in an offered checkpoint overflowed as they were added up. Such an offer is now refused, and another
  donor is asked. The groups' tallies of a collection, and a resync's percentage, could overflow in the same way.
- One input took 6 s. Forged lists of open transactions named a few attempts over and over, and the router sent a `Release` for
  each mention, until 81,000 were in flight. It also got 21,732 wounds, and searched every request in flight for each.
  An honest overload would have met that search too, and the like for each suspect and each new primary. Requests in flight are now
  indexed by group and by attempt, and what a group asks about is released by one request at a time. The timed sweep still visits them all.

The first fix had a bug of its own, which the replay of the seeds caught: pipelines' partial results travelled as documents
with one byte added, and so no longer decoded. The mark is now a field.

A first version of the cluster targets ended a run as soon as two members applied different entries. That kept a forged entry
from being read by a primary, which was the point of forging it.

A run of 42 minutes on `ecd6e18` found one more. A forged catalog record gave a move a number above any that a group will decode, and
the router passed it on. Routers now refuse such a record.

A run of 23 minutes on `fb8c88d` found another, again in `messages`. Forged entries left a member with two prepare records that held one
lock, and it panicked as it became primary. That now counts as damage. We read the cores' other assertions for what a stored row could
break, and found one: a prepared increment that cannot apply to its document. It counts as damage too, and ordinary tests stand for both.

## A clean hour

Every target then ran for an hour on `43b7b1c`, going on from those 23 minutes' corpus, and found nothing. Each had one core of a virtual machine, and `messages` had three.

| Target | Executions | Edges |
|---|--:|--:|
| `wire` | 25,051,232 | 11,355 |
| `commands` | 482,627 | 47,544 |
| `bson` | 2,847,337 | 15,221 |
| `query` | 10,367,743 | 15,346 |
| `inflated` | 83,869 | 14,918 |
| `regex` | 126,743 | 2,335 |
| `messages` | 987,105 | 64,560 |
| `log` | 15,782,865 | 1,716 |
| `restart` | 190,895 | 37,911 |

The code went on changing meanwhile. `messages` and `commands` also ran for about a quarter of an hour on each of `0e3a5d6` and `154fefa`, the second time with
`log` and `restart`, and found nothing.

**A second hour, on `f98e6bb`, was not clean.** Seven targets found nothing. These two inputs, in base64, have since been explained.

`restart` made raft-rs panic with "term should be set when sending MsgRequestPreVoteResponse", because a member's stored term had been set to 0.
That [now counts as damage](../bugs/storage/bug-stored-term-below-its-entries.md). The input names places in the log, so it has drifted with the format:

```text
5uWIkXNddzRkxm6MOSQIUnZFFgVaM5kCNQ==
```

`inflated` took far longer than the work that was counted, three times running, on a machine with nine fuzzers for eight cores. That was the
machine and the instrumentation. It takes 0.28 s in a release build. Under the fuzzer, at a load average of 50 on 32 cores, five replays took 2.9 to 4.2 s,
and none was a finding, since the limit is 2 s more than its counted work allows. It is closed with no change:

```text
ggAAAANleHByZXNzaW9uAHEAAAAEY29ubmVjdFRvRmllbGQAMQAAAAMwAB4AAAAEJHRvVXBwZXIADwAAAAIwAAMAAAAxMgAAABExAP///38AAAAAABNpZ25v
cmVVbmtub3duSW5kZXhPcHRpb25zAAAAAAAKW8E4k41Exk0x/l8AAAYBAAALX2lkAHJldmlzaW9uAGkABGEAvQAAAAMwACYAAAAKYgADYQAMAAAAEGEAAQAA
AAAEYwAMAAAAEDAAAgAAAAAAAzEAYgAAABBhAP///38DYgAhAAAAAmEAAwAAAGEAABBjAAMAAAACYgAEAAAAYWJjAAAEYwAvAAAAAzAAFwAAAAFjAJqZmZmZ
mbk/EGIAAAAAAAADMQAFAAAAAAMyAAUAAAAAAAADMgAnAAAAAmEAAwAAAGFiAAViABAAAAAABwcHBwcHBwcHBwcHBwcHBwAAA2MAEAAAAAFiAHWTGOSH1jJB
ABBiAAIAAAACZnJvbQANAAAAdG1wLmFnZ19vdXQuAAA8AAAAA2ZpbHRlcgAWAAAABGMABQAAAAACYgACAAAAYgAAA3Byb2plY3Rpb24ADQAAAAhhAAAIYwAA
AABUAAAAEF9pZAD///9/BGMAFAAAAAMwAAUAAAAAEDEAAwAAAAAEYgAhAAAAAzAAGQAAABJiAP////////9/AmMAAgAAAGIAAAACYQAEAAAAYWIKAAA=
```

## An hour on 49cd659

Each target had one core, and went on from 25 minutes' corpus on `c43cd52`. That shorter run had one finding, of time taken in `inflated` at a load of 70, which passed when it was replayed.

| Target | Executions | Edges | Findings |
|---|--:|--:|--:|
| `wire` | 17,537,318 | 13,136 | 0 |
| `commands` | 181,108 | 58,507 | 0 |
| `bson` | 5,421,186 | 16,957 | 0 |
| `query` | 8,440,580 | 16,778 | 0 |
| `inflated` | 65,439 | 15,749 | 0 |
| `regex` | 99,426 | 2,484 | 0 |
| `messages` | 132,314 | 81,211 | 1 |
| `log` | 12,116,304 | 1,867 | 0 |
| `restart` | 37,545 | 47,158 | 0 |

The finding came after 55 minutes: a forged request [held a primary](../bugs/retries/bug-wide-listing-of-receipts-holds-a-primary.md) for 15 s. It is fixed, and an ordinary test stands for it. The hour was not repeated.

## What is left

- A lie from a process that holds a member's key is still believed if it is well formed. It can give wrong answers, and it
  can tell a member that it has been replaced, which then exits. The targets excuse that exit, and a node that refuses an
  edited log with an error. See [the threat model](../../docs/operate/security.md#the-threat-model).
- A malformed row that is on all three members crashes none of them. But each that reads it declares its store damaged, so
  the group can stop serving. No request was found that could write one.
- Sockets, TLS, HTTP and RocksDB are outside the cores, and are not fuzzed. Nor is `commands` run with a login required.
- Inputs are at most 4 KiB, and only `inflated` and `regex` enlarge them. `tests/test_limits.py` covers size.
