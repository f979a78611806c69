# A write that was refused for a view can run later (open)

**How it shows.** A retryable insert gets `CommandNotSupportedOnView`, which says that nothing was written. The view is dropped, and a late copy of the insert runs. Nothing applies twice.
[The script](../tests/bugs/write_refused_for_a_view_runs_later.py) is the test, and is expected to fail.

**Why it is a bug.** P34 calls only an error in `writeErrors` final, and this is the whole command's. But [the rule for P33](../docs/promises.md#how-the-chaos-drill-checks-them) is that a command which is delivered again gets the same reply.

**Cause.** The refusal [looks for a receipt](bug-retry-refused-once-its-name-is-a-view.md), and leaves none.

**No fix has been tried.** It could leave one, as [a refused insert](bug-refused_insert_takes_effect_later.md) does, and the name's next collection would have to inherit that.
