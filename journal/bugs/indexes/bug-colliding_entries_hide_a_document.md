# Two entries of a global index that collided hid a document

*2027-01-05 · indexes · fixed*

**How it showed.** To an independent check. One batch inserted a document and updated another, with indexed values that differed in one byte and had been
chosen to collide. Both writes were acknowledged. A query by the second value then found nothing, on any router. Whoever supplies an application's values
could have done it, given the collection's id, which is a small number.

**Cause.** A write names the entries that have been posted for it by their digests, and a group demands only the others. The digest was 64 bits of xxh3,
which ignores whatever follows certain published words. So the second entry was taken for the first, and was never posted.

**Fix.** The digest is 128 bits of SHA-256 (`Posting::digest`). The other uses of xxh3 were read too. Placement, sightings, twins' `_id`s and names are only
spread or narrowed by it, and are then compared whole.

**Test.** `entries_that_were_made_to_collide_in_a_fast_hash_are_both_posted`, in `crates/router/tests/router/global.rs`. It fails without the fix.

**Cost.** `Write::posted` changes its format, and takes about seven bytes more for each entry. Each entry is hashed with SHA-256 up to three times in its router, and once in its
document's group; not measured. Nothing stored changes.

**Independent check.** By reading; nothing was found. The collection's id has a fixed length, so two postings cannot give SHA-256 the same bytes. What still uses xxh3 on a posting only picks a keeper or a sample.
A collision in the digest by which a restore compares documents could hide one damaged document, but cannot cause the damage.
