# `$geoNear` ignored a pair's third number

*2027-01-09 · operations · fixed*

**Found by** staging a lead of an independent check, 2027-01-09.

**How it showed.** `near: [0, 0, 4]` gave every place. MongoDB 8.3 gives those within 4.

**Cause.** Only `$near` and `$nearSphere` read it.

**Fix.** `Near::new` reads it for all three. `maxDistance` overrules it, as in MongoDB.

**Test.** `test_a_third_number_is_the_greatest_distance_unless_another_is_given`.
