# The journal

Why Waybill is as it is: each problem and how we knew of it, what was tried with its numbers, what failed, and our wrong guesses.
A page speaks of the day on which it was written, in [that day's words](words.md). [The manual](../docs/README.md) describes today's product.

## Start with these

| Decision | The question |
|---|---|
| [The log holds rows](decisions/physical-log.md) | What do backups replay, and who runs a query? |
| [The restart gate](decisions/restart-gate.md), and [groups of five](decisions/groups-of-five.md) | How does a member know that its disk is not an old one? |
| [Replacing a silent primary](decisions/silent-primaries.md) | How can an election begin in half a second, without false alarms? |
| [Two rounds to commit](decisions/ratify-every-commit.md) | Why are the votes not enough, if a group can lose every disk? |
| [One fate for each ID](decisions/one-fate.md), and [anchors](decisions/anchors.md) | What if two routers hear of one transaction, and must every commit pay for that? |
| [Hot documents](decisions/hot-documents.md) | How do thousands of transactions a second share one counter? |
| [A fresh read in one round](decisions/fresh-reads.md) | Which time does a read take, if clocks cannot be trusted? |
| [Reports on backups](decisions/reports-on-backups.md) | How can a backup answer, and never be stale? |
| [Workers draft, and one thread decides](decisions/workers.md) | How does a primary use more than one core? |
| [One gate](decisions/the-gate.md) | Where does work wait, so that a backlog cannot feed itself? |
| [Shared links](decisions/shared-links.md), and [riders](decisions/riders.md) | How does a write take fewer packets, with no slower transaction? |
| [Global indexes](decisions/global-indexes.md) | How does a query without the shard key avoid asking every group? |
| [Moving ranges](decisions/moving-ranges.md) | How does data move without changing an answer? |
| [Continuous backup](decisions/continuous-backup.md) | How is any second restored, with every transaction whole? |
| [Rolling upgrades](decisions/rolling-upgrades.md) | How do two builds share a cluster, with a way back? |
| [The simulator](decisions/simulator.md) | How are rare orders of events found, and replayed? |
| [Limits that were thought unavoidable](decisions/unavoidable.md) | Which limits are real, and which only looked so? |

Then read [what the bugs had in common](what-the-bugs-had-in-common.md), and [where the time goes at full size](measurements/where-the-time-goes.md), which shows what still limits the speed.

## Everything

| Folder | Holds |
|---|---|
| [decisions](decisions/README.md) | One page for each design decision |
| [measurements](measurements/README.md) | Runs of earlier builds, with their data |
| [reviews](reviews/README.md) | Independent checks, and hunts for bugs |
| [bugs](bugs/README.md) | One page for each bug, by area |

## Adding a page

Write it in this folder, under a `# Title`, and run `python3 -m scripts.journal`. That labels it with its date, area and status, files it,
mends the links and writes the indexes. Each bug gets a page, named `bug-` and its script: who found it, how it showed, its cause, the fix and its cost, what failed, and the test.
When a decision is replaced or a bug is closed, change the status on its page and run the script again.
