# A `$jsonSchema` rule on a dotted name checked nothing

**How it showed.** A rule on "price.cents" let every document in, and requiring that name refused every good one.

**Cause.** The name was taken for one field's. To MongoDB it is a path.

**Fix.** It is a path in `properties`, `required` and `dependencies`. Where it passes through an array, each keyword is
content with any one value, as in MongoDB.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** A collection with such a validator now enforces it.
