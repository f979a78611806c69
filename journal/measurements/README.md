# Measurements

<!-- Generated by scripts/journal.py from each page's first lines. -->

Runs of earlier builds. [The manual](../../docs/performance.md) has the current figures.

## Operations

| Page | Date | Status |
|---|---|---|
| [The figures behind the operating pages](figures-of-the-operating-pages.md) | 2027-01-10 | record |

## Performance

| Page | Date | Status |
|---|---|---|
| [Short runs against the last release and MongoDB, with each role's CPU](short-runs-of-b783262a.md) | 2027-01-08 | record |
| [Ten minutes and a burst, on one group beyond its cache](ten-minutes-and-bursts-on-one-group.md) | 2027-01-08 | record |
| [The new commit path, workers and the direct log, against the last release](after-reservations-anchors-and-workers.md) | 2027-01-08 | record |
| [A thousand streams that catch up together](streams-that-catch-up-together.md) | 2027-01-09 | record |
| [Release builds side by side: the baseline, the last release, today's and MongoDB](release-builds-side-by-side.md) | 2027-01-09 | record |
| [One router among three hundred groups](three-hundred-groups.md) | 2027-01-10 | record |
| [The gate, shared links and riders together, beside 35824320](gate-links-and-riders-together.md) | 2027-01-10 | record |
| [The release build of 652b414f, beside 03e05727 and MongoDB](final-build-beside-03e05727.md) | 2027-01-10 | record |
| [The release builds of c36c73c5 and b746c952, side by side](release-builds-beside-b746c952.md) | 2027-01-10 | record |
| [The slice's baseline: 6f5f76c9 beside 7d2594bc](slice-baseline.md) | 2027-01-10 | record |
| [The targets, and where each stands](targets.md) | 2027-01-10 | current |
| [What the fixes of format 33 cost](cost-of-the-fixes-of-format-33.md) | 2027-01-10 | record |
| [Where the time goes at full size](where-the-time-goes.md) | 2027-01-10 | record |
| [Where the time went in the first two runs at full size](first-two-runs-at-full-size.md) | 2027-01-10 | record |

## Sharding

| Page | Date | Status |
|---|---|---|
| [Queries without the shard key, at the full peak](wide-at-the-peak.md) | 2027-01-04 | record |
| [How long growing and shrinking took](growing-and-shrinking.md) | 2027-01-05 | record |

## Speed

| Page | Date | Status |
|---|---|---|
| [Measuring side by side, and a queue that lost](side-by-side.md) | 2027-01-04 | record |
| [Sixty groups: what broke](sixty-groups.md) | 2027-01-04 | record |
| [The baseline](baseline.md) | 2027-01-04 | record |
| [What the load generators were hiding](honest-generators.md) | 2027-01-04 | record |
| [What the safety fixes cost the main job](cost-of-safety.md) | 2027-01-04 | record |
| [Every measure of `f98e6bb`](every-measure.md) | 2027-01-05 | record |
| [Five groups against MongoDB 6, and what the fixes cost](earlier-builds.md) | 2027-01-05 | record |
| [Sixty groups, and the road to 300](scale.md) | 2027-01-05 | record |
| [What the advice on sizing rested on](sizing.md) | 2027-01-05 | record |
| [A short trial at full size](trial-at-full-size.md) | 2027-01-08 | record |
| [What two rounds and the other fixes since f7cc7526 cost](cost-of-two-rounds.md) | 2027-01-08 | record |
| [The peak at full size](the-peak-at-full-size.md) | 2027-01-09 | record |

## Storage

| Page | Date | Status |
|---|---|---|
| [Ten minutes on data far larger than the cache](ten-minutes.md) | 2027-01-04 | record |
| [Why long runs get slower](long-runs.md) | 2027-01-04 | record |

## Testing

| Page | Date | Status |
|---|---|---|
| [Failures at the full peak](failures-at-the-peak.md) | 2027-01-04 | record |
| [`long-partition` blamed the server for writes that a majority had stored](long-partition-burst.md) | 2027-01-05 | record |

## Transactions

| Page | Date | Status |
|---|---|---|
| [Hot documents that were slow to clear after a replacement](slow-to-clear-after-a-replacement.md) | 2027-01-08 | record |
| [What all the fixes since 0.3.0 cost](cost-of-all-the-fixes-since-0-3-0.md) | 2027-01-09 | record |
| [What the first fixes since 0.3.0 cost](cost-of-the-first-fixes-since-0-3-0.md) | 2027-01-09 | record |
| [What the fixes to answers and large requests cost](cost-of-the-fixes-to-answers-and-large-requests.md) | 2027-01-09 | record |
