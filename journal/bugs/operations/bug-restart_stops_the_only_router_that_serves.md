# A restart stopped the only router that served

*2027-01-09 · operations · fixed*

**Found by** the independent check of tools, 2027-01-09.

**How it showed.** The other router was cut off from every node, so applications had none meanwhile.

**Cause.** Any router that answered `/status` counted as a spare.

**Fix.** One that is cut off does not. The restart waits a minute for it, and then refuses.

**Test.** The script, which takes a minute, so only the drill runs it.
