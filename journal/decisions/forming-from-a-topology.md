# Forming a cluster from one list of machines

*2027-01-10 · operations · current*

**The problem.** Sixty groups took 183 files, three starts and stops of each node, and 60 commands. Most of that came from one flag. `--new-group` says that an empty disk is new, so it may not stay in a
node's settings, and every node had to be started by hand before it could be a service.

## Who says that a group is new

None of the losing options was built. Each was judged by the case that breaks it.

| Option | Verdict |
|---|---|
| A token in the settings, which the node uses up | The settings outlive the disk, and the unit may not write them. Copying the files again would bring the token back. |
| The node asks the catalog whether its group is listed | It needs no operator, but does nothing for the catalog itself, and gives nodes a link that they have never had. |
| `init` vouches for one empty member | It needs no new code in a node. But it raises the term to the wall clock, and a late copy of it gives up data by design. |
| The node starts itself again with `--new-group` | It leaves the replica alone, but breaks the rule that a run which begins so founds nothing. |
| **`init` tells one run of each member** | Chosen. `Replica::found` has the effect of a restart with the flag, and names the run by the number that it drew at its start. |

The flag stays, for those who form a cluster by hand and for a group that is lost.

## What `init` goes by

Its own directory cannot be the only record, since it may be run from a copy. This is the evidence.

| It does not found | If |
|---|---|
| Any group | Its directory records the group as formed, a member has entries, or a member's mark is left from an earlier disk |
| A data group | The catalog lists it, or does not answer |
| The catalog | Any process of the topology is silent, any other node has been used, or a router remembers groups |

`model/founding.rs` runs two commands side by side among restarts and losses, and breaks without any one of four rules. The least obvious is the order: the run must be read *before* the evidence.
Otherwise a command can find the group unlisted, pause while another forms it and its disks are lost, and then read the new, empty run. So the members of the catalog are not asked together with the other nodes.

**What is left.** If every disk and all memory is lost, a copy of the directory from before the forming forms an empty cluster. Nothing is then left that could say otherwise.

**Wrong guesses.**

- `found` first refused only if a peer had reported entries. The simulation showed that an emptied member is told that it is outranked, and gets no report for about a second. So two emptied members took the word. It now needs both peers' reports.
- `init` first asked routers for `clusterStatus` to learn whether they remembered a cluster. With logins, that needs the catalog, which was still to be founded. It now reads their `/status`.
- A fresh directory first wrote its files, and only then found the cluster running under another authority. The manual's loop would by then have copied new certificates to every machine. It now looks before it writes.

## Placing members

A placement that is a function of the file alone would need no record, but a machine that is listed in the middle would move the rest. So `plan.json` keeps it. Each new group takes the least loaded machines of three zones.
The catalog is placed first, and counts for no load, so a group's place does not depend on how many follow it. `benchmarks/fleet.py` relies on that: each machine works out the same plan for itself.
Until a group's founding begins, its members follow the file, so that a mistyped name can be corrected.

## Figures

Sixty groups, a catalog and two routers, with TLS and logins, on 62 loopback addresses and ten cores, with data on tmpfs and `cache_mib=16`. It is one run of a quick build.

| Step | Done after |
|---|--:|
| Writing 62 machines' files and certificates | 0.1 s |
| Starting 185 processes | 1.6 s |
| The catalog, the first user and the first group | 3.5 s |
| All 60 groups added, one at a time | 6.8 s |
| One primary on each machine | 18.8 s |

A repeat took 0.4 s. Two thirds of the time is the spreading, whose pace is set for a cluster under load. So groups are not added side by side.

## Restarts, and Kubernetes

A restart that is driven from `--uri` would need a way to make a remote process start again, as another build, which is the supervisor's job. So the manual has a loop, and `waybill cluster wait` is its one new part.
`cluster status` would not do: it exits 0 while a group is short of a member. The loop restarted six machines and two routers in 19.5 s, under `waybill bench` at 400 writes a second, with no failure.

On Kubernetes a mark was in its pod, so every update counted as a reboot. It is now in the machine's `/dev/shm`. That takes a `hostPath`, so a patch keeps the old way for the `restricted` policy.
A volume claim on tmpfs would pass that policy, but would tie the pod to its machine. No real pod has run either form. This supersedes what [the page on packages](packages.md) says of marks there.
