# A `$jsonSchema` rule on a dotted name checked nothing

*2027-01-05 · queries · fixed*

**How it showed.** A rule on "price.cents" let every document in, and requiring that name refused every good one.

**Cause.** The name was taken for one field's. To MongoDB it is a path.

**Fix.** It is a path in `properties`, `required` and `dependencies`. Where it passes through an array, each keyword is
content with any one value, as in MongoDB.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** A collection with such a validator now enforces it.

**An independent check** tried random schemas against MongoDB 6.0.5, and found three differences where a path has
several values: a bound or a pattern may be met by an item of one that is an array, a schema that names one type ignores
keywords about others, and a dependency of any one value counts. They are mended
(`test_a_rule_for_a_path_through_an_array_weighs_its_values_together`), and 4,000 schemas then agreed on 300 documents.
