# A series that was imported through an old router stopped sorting for good

*2027-01-09 · operations · fixed*

**Found by** the independent check of the fixes to time series, 2027-01-09. No release had it.

**How it showed.** `import` or `migrate` of a sorted time series exited 0 through a router of 0.3.0. After `finalize`, the writer's own filter found none of its history.

**Cause.** When a router did not know `keepMetaOrder`, the tools created the series without it. That is right only for a series that keeps its order.

**Fix.** For one that must sort they now fail, and say to upgrade and finalise the target, as a new router does. No other cost.

**Test.** The script, which needs a build of 0.3.0.
