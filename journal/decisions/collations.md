# Collations travel in the filter, and are current for a call

*2027-01-08 · queries · current*

**Problem.** mongoose swallowed our refusal of a case-insensitive unique index, and then stored duplicates. Parse Server did not start.
A collation changes every comparison and key, and so everything that takes "equal" to mean "the same bytes": routing, lookups by `_id`,
kept pages, location hints, global indexes and deferred updates.

## Carrying it

| Option | Cost |
|---|---|
| A field of `Query`, and an argument to `compare` and `key::of` | About 80 calls in `document`, and every holder of a bare filter: routes, read sets, pending upserts. One that forgot it would give wrong answers. Not built |
| **The filter's first field, and a scoped thread-local within `document`** | One read of that for each string compared. Whatever keeps a filter's bytes tells collations apart unaided, and new operators obey it |

The work budget already has the second shape. The danger is a collation that leaks out to a shard key, so a pipeline's callbacks run under the simple one.
`Filter::equality` gives no string under a collation, which turns off every shortcut at once. For ranges, a filter is weakened to its tests that hold no string.

A collection's default is attached by the router. A pipeline is parsed before anything is read, so it assumes the cached route's default, and starts again if its first scan meets another.
The first version noted the default of a route that then proved stale; a test that drops and remakes the collection through another router caught it.

## `_id`

Documents are stored by the bytes of `_id`, and locks, twins and moves rest on that. Storing them by collated keys would have touched all three. So a collection with a default gets
one more index, which is listed as `_id_`. It refuses duplicates but is not *unique* to the planner, since a move may bring `a` and `A` together from two groups.

## The library

`icu_collator` 2.4.1, pinned, with a digest of its keys for each locale. Its keys and its comparisons agreed on about 400,000 random pairs.

- It has no rules for eleven of MongoDB's locales, and silently gives them the root order. Equal digests showed it, and sorting 781 letters in both servers confirmed it for
  `haw`, `kl`, `lkt`, `se`, `smn` and `yi`. They are refused by name. In nearly all the rest, three letters or fewer lie elsewhere than in ICU 57; in Danish 5, and in Latvian 14.
- We guessed that its cost is linear. A key of 32,768 Tibetan vowel signs took 8.1 s, and was charged for 1.6 ms. Runs of combining marks are now charged by their square.

1,300 random commands, each in five layouts, agreed with MongoDB 8.3. Timings are with [the other new indexes](special-indexes.md).
