# The journal's words, and today's

The project once coined many words. The code and the manual now use those of the papers and of MongoDB. Older pages, and the names of
pages and of bugs' scripts, keep the old ones. "The brief" is the specification: [the first five promises](../README.md#the-promises), and [the main job](../benchmarks/README.md).
"This round", said of work, is the work towards one release.

| In the journal | Today | What it is |
|---|---|---|
| admission (of a disk) | disk generation | A count that tells a member's current disk from an earlier one |
| advance | refresh | Moving a transaction's snapshot forward |
| backup (a member) | secondary | A member of a group that is not its primary. *Backup* now means only a copy of the data |
| ballot | participant list | The groups that must vote on a commit |
| bereft | in doubt after a loss | Of a prepared transaction, one of whose groups has lost every disk |
| burden | recovery cost | The work that a new primary needs to take over prepared transactions |
| canvass | claim round | Taking one claim to its claim replicas |
| company | round traits | What the other statements of a round allow a transaction's write to do |
| convoy | priority batch | Waiters that are let through a hot document together |
| custody | orphan ranges | Ranges that a group stores and does not own |
| effort | work budget, cost | What a primary has spent since its last break, in rows; what one step adds to that |
| forestalled | tentative no-match | A retryable write's record that it found nothing in a group, so far |
| founding | group incarnation | Tells a group from one that was formed again under its name |
| habits | lock predictor | Guesses which reads will be followed by a write |
| haul | result budget | How much one command's results may hold until its reply is made |
| hearing | freshness state | What a transaction has learnt from its freshness probes |
| hearsay | known commit index | How far a member has heard that the log is committed |
| keeper | index shard | A group that holds a global index's entries for a value |
| leg | migration attempt | One try at moving a range |
| liberties | statement options | What a router lets a group do to run a transaction's statement |
| losses (of a searching write) | starvation | Finding each document taken before it can be locked |
| old number | loss watermark | The transaction number up to which a lost group may have known a session |
| parcel | migration batch | Rows that travel together when a range moves |
| ratify | pre-commit | Log that every group has prepared |
| roll call | freshness probe | Asking every group for its latest acknowledged write |
| roster | membership | The nodes of a group |
| ruling | claim result | A claim replica's answer |
| seal | prepare | Log a transaction's writes, and vote to commit |
| seat | claim replica | One of five places that decide which run gets a transaction's number |
| shown | read set | What a transaction has read |
| sighting | location hint | Where a router last saw a document |
| sponsor | view holder | A group that keeps a copy of a view's definition |
| steward | index manager | The router's task that makes and drops global indexes |
| stranger | unauthenticated client | A connection that has not logged in |
| tenure | document incarnation | Tells a document from an earlier one with its `_id` |
| testimony | peer clock readings | Other machines' clocks, by which a node checks its own |
| turn (of a primary's thread) | time slice | The work that one request may do before others run |
| turns (of change streams; of upserts; of a move) | fair queue; upsert races; copy slices | Three ways of sharing that once had one name |
| turnstile | retry limiter | Lets only a few reruns of conflicting transactions start at a time |
| window (of a primary's link) | reply buffer | The replies that a link still owes its router |
| witness (of the time; of a commit; of a primary) | clock peer; stand-in voter; relay candidate | *Witness* now means only a router that has registered to report after a loss |
