# RocksDB is compiled once

*2027-01-04 · speed · current*

**Problem.** Compiling RocksDB took 69 s and 28 CPU-minutes on a 32-core machine, so about a quarter of an hour on
two. Cargo would do it for the dev profile, for the release profile, and again in every checkout.

**Options.**

- Debian's package is 7.8, too old for the bindings.
- One shared target directory would still compile it for each profile, and makes checkouts wait on one lock.
- `sccache` is one more tool to install. We did not try it.
- Chosen: `scripts/rocksdb` lets the bindings' own build script compile the library, then keeps the 44 MB archive and
  its headers in `~/.cache/waybill/`, keyed by version, architecture and a recipe number. `scripts/cargo`, which the
  Makefile uses, points `ROCKSDB_LIB_DIR` at that. The flags and sources are the crate's own, so the cached library
  cannot drift from the bindings. Without those variables, `cargo` compiles its own copy as usual.

**What went wrong.** The first link failed on `typeinfo for rocksdb::Customizable`. The bindings build RocksDB without
RTTI, but build their small C++ extension with it when the library is ready-made. The `rtti` feature makes them agree.

The cached copy targets x86-64-v2, for checksums in hardware. Linking needed nothing: Rust 1.95 uses lld already.

## Keeping test switches out

Cargo merges the features of every package in one command, so `cargo build --workspace` would give `waybill` the
simulator's `sabotage` feature. `make build` names the one package, and `make lint` fails if the feature appears among
its dependencies.
