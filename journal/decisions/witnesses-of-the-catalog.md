# Data nodes keep the catalog's membership for new routers

*2027-01-10 · replication · current*

**The problem.** Routers [refuse a membership that is older than one they know of](outdated-memberships.md). A new router knew of none for the catalog's own group. While the sound members were silent, it followed a replaced machine and two old disks,
and read a collection of 50 acknowledged writes as empty. It asked no data node, since the fork had no such collection.

**The design** (`router/routing/first_contact.rs`). Routers tell every data node the catalog's *vintage*: its membership's version, and a term in which it had that. The node keeps it in its directory, and gives it first on each link.
A new router reads the key and the list of groups, dials those, and uses nothing else of the catalog until they have spoken. From then on the existing rule applies.

| Question | Options | Chosen |
|---|---|---|
| Where it is kept | A row in each group's log, or a file on each node | The file. A row needs a primary to write it, and a store to read it. Routers repeat it until a node says that it has it, so a new disk soon does. |
| Who begins | The router asks, or the node offers | The node. A question needs a gate, and the router would read that from the fork, which may be from before `finalize`. A node has a vintage only after it, so any `Leadership` says that the node has told all it knows. |
| Whom to wait for | Any one node; a primary; a majority of each group | A majority of each group, or a quarter of a second after the first node. One alone may have been down during the change. A primary would make a new router wait for an election. |
| If no node answers | Serve; or wait | Collections' entries wait, and fail after 30 s. Nothing could have been read from them anyway. Logins, listings of groups and `addShard` go on after two seconds, since an operator needs those to mend things. |
| Which of two is later | By version; or by era and then version | By era. A vouched catalog counts versions again from where it went back to, and a restart of the routers no longer clears what they know. |

**A second fault**, found by reading. A router ignores a primary whose term is below the highest that it has seen, and a fork's may be the higher. So it forgets the catalog's term when it learns that it has followed a fork.

**Costs.** A router's start takes one more read of the catalog, and a round trip to the data nodes; or a quarter of a second more, if some group has no majority. An operator who has only old disks of the catalog must now [vouch for one](../../docs/operate/disasters.md#vouching-for-a-disk), as for any other group. `cluster status` names the refusal.

**Tests.** The script goes from 50 of 50 missed to 0. `memberships.rs`, among the router's tests, has the fork, a vouching for it, a first node that had missed the change, no node at all, and a silent group.
The model `returning` was not changed: it assumes that routers know the latest membership, and this supplies that.

**What is left** is [among the limits](unavoidable.md#a-fork-of-the-catalog-lists-no-group-that-can-tell).
