# Sharing increments of real money

*2027-01-10 · transactions · current*

**Problem.** [Increments shared a document](hot-documents.md) only if they were integers, in an `updateOne`, with no validator. An account is usually a `Decimal128` under a schema, and so queued.

| | Chosen | Rejected |
|---|---|---|
| Decimals | Every counter, amount and bound is an `i128` with 15 places. A 64-bit range then has 34 digits, so no sum is rounded, and the escrow's totals serve unchanged | A scale for each counter would admit 18 places, but each new amount could change it. Doubles have no exact sums |
| Validators | The rule must judge each changing field apart, and leave no gap among a counter's values. It is then run on the document at its counters' least and most, and on each increment's own result | Turning a rule into bounds would be a second reading of filters and schemas. Checking at the commit is too late, since the client was told that its statement succeeded |
| `findOneAndUpdate` | The router names the fields that its projection shows. They are held fixed, as a filter's are, and must be the same at the snapshot | **One that shows the counter cannot share.** Each transaction is owed a different value, and the second's depends on whether the first commits |

Three cases were found by reasoning, and not by a test. A counter that outgrows its type may break a rule about types, so such a sum does not share. A write that bypasses validation could make another's result invalid,
so all of a document's pending increments are held to one validator, or to none. And a new primary does not know which that was, so under a validator it lets the inherited ones finish first.

Format 31 took a field with a decimal bound to be fixed. It still is, unless the same statement adds to it, so that old prepare records read as they did. The rest waits for the gate `WIDER_SHARES`.

## What it gains

Sixty-four clients of the Go driver each committed one increment of one document, over and over for 1.5 s, in one group whose processes were 1.1 to 1.6 ms apart. The builds took turns three times on eight shared cores, and every total was right.
The old one is a release build and the new one a `quick` build, so the first row does not compare them.

| Transactions a second | b746c952 | After |
|---|--:|--:|
| Integers | 3,730, 3,433, 4,894 | 3,265, 3,564, 3,442 |
| `Decimal128` | 266, 279, 344 | 2,821, 3,892, 3,821 |
| Under a `$jsonSchema` | 261, 322, 340 | 3,196, 4,229, 3,080 |
| `findOneAndUpdate` that shows another field | 260, 338, 328 | 2,444, 3,613, 3,344 |
| `findOneAndUpdate` that shows the counter | 231, 337, 342 | 204, 287, 266 |

## What checks it

The protocol is the model `escrow`'s: a validator is one more guard that must hold under every outcome. The simulator's counters are still integers with no validator.
`tests/test_shared_money.py` has the stories, and a unit test tries every combination of three increments under four rules.
