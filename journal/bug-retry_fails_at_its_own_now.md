# A retry can fail at its own `$$NOW`, though the write was applied (open)

**How it shows.** A retryable update's `let` divides by zero from some date on. It is applied before then, and its retry afterwards gets that error, with no label. Nothing applies twice.
[The script](../tests/bugs/retry_fails_at_its_own_now.py) is the test, and is expected to fail.

**Why it is a bug.** [The rule for P33](../docs/promises.md#how-the-chaos-drill-checks-them) is that a command which is delivered again gets the same reply.

**Cause.** Each copy evaluates its `let` at its own time, before anything looks for a receipt (`wire/src/commands/variables.rs`).

**No fix has been tried.** The error could go to a group and yield to a receipt, as [a router's refusal of a statement](bug-refused_insert_takes_effect_later.md) does.
