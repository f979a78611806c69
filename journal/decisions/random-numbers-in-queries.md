# `$rand` in cores that have no randomness

*2027-01-08 · queries · current*

`$rand` and `$sampleRate` run in filters on primaries, in updates, and in a router's pipelines. A core may not draw numbers of its own.

| Option | Verdict |
|---|---|
| Pass a generator down to every evaluation | It changes every message and call on the main path. And a filter would answer differently each time that it met one document: a write that searches and then tests its matches again would take a quarter where half was asked for |
| Replace each `$rand` with a number in the router | One number for all documents. Right only for a command's `let` |
| Write a seed into each use, and hash it with the document | Right for stored documents, which differ at least by `_id`. Wrong after a `$project` or an `$unwind`, where documents can be alike |
| A seed and a counter | Right in a pipeline, but not repeatable, and each page in a group would restart the count |

The last two are combined. Queries and updates hash the seed, the stored document and a count of the draws for that document. Later stages of a
pipeline count, and stay in the router. The seed travels as `$$NOW` does, written into the command, so no message changed.

| Hazard | Answer |
|---|---|
| A retried write has another seed | It is marked as the time is, so receipts are looked for without that clause, and the first result is given |
| A statement is run again, or moves its document to another group | Same seed and document, same numbers |
| An `$or` that is scanned once for each branch | Missed at first: a second test, of which branch owns the document, drew afresh, and 872 came back where 1,500 were due. It now draws as the filter did |
| Validators and partial indexes | They never get a seed, and `$rand` without one is refused |
| Constant folding, and use of an index for `$expr` | It counts as reading the whole document |
| Hoisting, probes and `$reduce`'s plans | It depends on every loop around it, and on every variable |
| `$lookup` reuses its last answer | Each document's pipeline gets new seeds, so the question differs |
| A view | Its stages are stored unseeded, and seeded when a pipeline is parsed |
| The main job, and the simulator's seeds | A router draws only for a command whose bytes name one of the two |
