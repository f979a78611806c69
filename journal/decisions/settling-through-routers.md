# Routers settle transactions in doubt; groups never talk to each other

*2027-01-04 · transactions · current*

**Problem.** When a coordinator dies, someone must collect the votes. The design had participants ask each other.

**Options.**

1. *Participants poll each other.* Every node then needs the address of every group, a way to find each one's primary,
   and links to them: 180 nodes times 177. The logic would be written twice, since a router needs it anyway for
   `transactionStatus` and for a commit retried on another router.
2. *A primary hands its doubts to any live router*, which runs that same routine.

**Chosen: 2.** Nodes know only their own group. A primary picks a router afresh each time it asks, in case one is
cut off from some participant. The decision still follows from durable votes alone, so two routers that settle one
transaction at once agree.

**What it costs.** With no router alive, prepared transactions stay prepared. No client can be waiting for their locks
then, and they are settled as soon as one router is back.

**A case that needed a third decision.** A group may answer "that ID committed, and I no longer know when". If a
listed group still has it prepared, then either that primary is deposed, or a *different* attempt under the same ID
committed. `Decision::Superseded` aborts the prepare, but only on a primary that has since confirmed that it leads.
