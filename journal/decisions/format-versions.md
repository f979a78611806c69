# Noticing a change of format

*2027-01-04 · replication · current*

**How we knew.** An independent check found that `FORMAT_VERSION` had stayed 2 through two incompatible changes (957b4ed and
7dd0050). Builds that misread each other could connect. Postcard has no names or tags, so a misread message often decodes.
The rule had been a comment on the constant, and we forgot it both times.

| Option | Judged by reasoning; only the last was built |
|---|---|
| The bytes of a sample of each message | A variant added at the end changes no sample. Someone must remember to add one, which is the same rule again. |
| A reflected schema, by `serde-reflection` | It makes up values, which our decoders refuse, since they check documents and keys. It also needs a list of root types, most of them private. |
| **The schema as the source declares it, and bytes for the rest** | Needs no list of types, sees private ones, and links neither RocksDB nor the server. |

`crates/formats/golden.txt` has the shape of every type that derives serde's traits in the cores, the store and the links, with the
aliases that they mention, the tuples that are encoded in place, the prefixes of rows, and the names in the catalog's documents.
A shape fixes postcard's bytes, so samples of each kind of value pin those. What is encoded by hand has golden bytes: the keys of
rows, log frames, the mark, and the index key and hash of each type of value.

**Accepting a change** is `scripts/cargo run -p waybill-formats`, which raises the version and rewrites the file in one step. Two
branches that each go from 3 to 4 would merge without a murmur into a third format called 4. So the file's first line carries a checksum of the
rest: such branches always conflict, and the second takes the first's file and accepts again.

**What is left.** Renaming a field raises the version though no byte changes; names are what show two fields of one type being
swapped. A change of meaning under the same shape goes unnoticed, as does a new type for a field of a tuple or of a catalog document. A
new encoding by hand needs a sample, unless it comes with a new prefix.

## One file for each area, and one version for each release

The checksum made any two changes of format conflict, and each raised the version: it went from 2 to 29 in two releases, and no
build opened another's data. Now `golden/` has a file for each crate and each module of the protocol, so changes merge.
`released.txt` has the version and checksum of the last release, and only a difference from that raises the version. Builds between
two releases share a number and may misread each other; they are not for deployment.

A stored type no longer changes shape. `STORED_FORMATS` lists the formats that open in place, and `tests/test_stored_formats.py` opens a
cluster that the release of that format wrote. Rewriting every row at the first start was rejected by arithmetic: 50 GB a member does not
fit in a minute.
