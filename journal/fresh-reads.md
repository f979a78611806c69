# A fresh read across groups in one round

**Problem.** A read outside a transaction must see every write acknowledged before it began, and must have one time
across all groups. Clocks may disagree by hours, so the router's own clock will not do for that time.

**Options.** Asking each group for its time and then reading at the highest takes two rounds, always. Reading at once
and then reading again wherever the time was below the highest takes two almost always, since no two clocks agree to
the nanosecond.

**Chosen.** Each group reads at a fresh time of its own, and says since when that page has been the same. Each page is
thus right for a span of time. The router takes the latest start, T. A page whose span includes T stands; a group whose
span ends before T is asked again, at T. That happens only if something that the query examined in one group changed
after another group's clock reading, or if a group has more pages to come.

A test counts the requests: three for three groups at rest, and five when one group has just written with a clock an
hour ahead. Under load, on the pages that change fastest, [a fifth of groups](queries-to-every-group.md) were asked again.

T is never below the router's wall clock or any time that it has seen. Otherwise a page that had not changed for a day
would put T a day back, where a cursor's next page or a snapshot session's next read would be too old.

**The edge.** A snapshot session's time is fixed by its first read, which is fresh in the groups that it touches. Later
reads elsewhere see all that the client had seen by then. They can miss another client's earlier write, if that group's
clock was ahead. Closing this would mean asking all 60 groups before every snapshot, and failing when any one elects.
