# A TTL index named like a conversion never expired

*2027-01-10 · indexes · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** `clicks.conversion` was accepted with its lifetime, and expired nothing.

**Cause.** [Only the name](bug-leftover_copy_of_a_named_ttl_index_goes_on_deleting.md) tells a copy that 0.3.0 left from a user's own index.

**Fix.** `createIndexes` and `collMod` refuse it a lifetime (67), unless they come from a tool, since a restore must bring such copies back. `import`, and `migrate` from MongoDB, report it. An export leaves out the idle lifetime, which MongoDB would obey.

**Rejected.** Letting new ones expire, by a stored mark. Backups list no hidden option, so a restore would silently stop the expiry.

**Test.** `test_no_client_gives_a_lifetime_to_an_index_that_is_named_like_a_copy` in `tests/test_unique_conversion.py`. The tests of leftover copies now make them with a permit, as a restore does.
