# One gate: work waits before it holds anything

*2027-01-10 · speed · current*

**Problem.** At full size a backlog fed itself: queues formed between a transaction's statements, which lengthened every lock, and bred reruns. Five limiters acted on load, most of them only after a write had asked its claim replicas.

**Chosen.** A new command takes a place in its router before it claims anything, and a transaction keeps its place until it ends. The number of places follows three delays: the thread's turns, each primary's queue, and the time in transit.
