# A move waits for a pin in another range (open)

**How it showed.** A transaction had read a document in g0, had shared a counter, and was prepared when g1 lost its primary. A move of *another* range of that collection, from g0 to g2, waited for g1's election.
Without the share it did not. The range was served meanwhile. [The script](../tests/bugs/move_waits_for_a_pin_in_another_range.py) shows it. By [the rule](waits-that-remain.md) that wait is not allowed: the move needs nothing of g1's.

**Cause.** A pin names a place and no shard key, so a prepared one holds every range of its collection in that group. That is the cost of [preventing write skew](bug-range_leaves_a_prepared_pin.md), which was worse.

**Why it is open.** A pin that carried the shard keys that its read covered would hold only those. That changes a request and the prepare record, and a mistake would bring the skew back. It was not built.
