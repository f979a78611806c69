# Packages, and what a build says about itself

*2027-01-08 · operations · current*

There was no package and no licence file, and two releases that could not read each other's data both called themselves 0.1.0. [Installing](../../docs/start/installing.md) has the result.

**Packing.** `scripts/dist` lays out one tree, and makes both packages from it with `tar` and dpkg's own tools, in about 9 s on a loaded machine. Each is 21 MB from a quick build.
debhelper was passed over without a trial: its main gift is scripts that start and restart units, and a package that restarts three members at once stops their group.
lintian's one warning is the lack of a manual page.

**The commit in `--version`** comes from a build script in the last crate, so a commit recompiles nothing else (6 s in a quick build). In `waybill-protocol`, beside the format, it would have
recompiled nearly everything. So the console and the metrics have only the version. Uncommitted changes are not shown, as the script would have to run at every build.

`cargo install --git` from a local clone took 62 CPU-minutes, and its program ran the main job with a clean audit.

**PCRE2 was the one thing that `cargo install --git` needed from the checkout.** It ignores `.cargo/config.toml`, and `pcre2-sys` then links the system's library if pkg-config finds one.
The trial install could not show that, as its machine had no headers; reading the crate's build script did. The crate has no feature for this.

| Option | Why not |
|---|---|
| Keep PCRE2's source in this repository | Megabytes of C to keep patched |
| Replace the `pkg-config` crate with a stub, through `[patch]` | RocksDB's and zstd's bindings use it too, and each update of theirs could break the stub |
| Find the crate's source from our own build script, and compile it again | Copies its recipe, and relies on the order of linking |
| Only document the variable | Whoever misses it gets nodes that can disagree, silently |

None was built. The build now stops, naming the variable, just when it would have linked the system's copy.

**Marks** stay in `/dev/shm` under systemd. With `RuntimeDirectory=`, a node that is formed by hand and then started as a unit would look for its mark in another place. On Kubernetes they are in an
`emptyDir` in memory. A `hostPath` would also survive the pod, but the `restricted` policy forbids it. That is [superseded](forming-from-a-topology.md#restarts-and-kubernetes).

**`--new-group` on Kubernetes** must be given once, and a pod's template is for ever. Editing the template would restart every pod of a new cluster. An optional ConfigMap is read again at each
start of a container, so deleting it is enough. Nothing forces that deletion.

No container engine or systemd could run here. A real API server, controllers and scheduler did, with six made-up machines in three zones: each group got three zones, and a second eviction in one group was refused.
