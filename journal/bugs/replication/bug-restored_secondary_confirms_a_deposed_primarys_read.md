# A restored secondary confirmed a deposed primary's read

*2027-01-10 · replication · fixed*

**Found by** the independent check of replication, 2027-01-10.

**How it showed.** A secondary voted for a new primary, and its machine was then put back with its memory. A stalled router met it before any peer did, took its word that the old primary led, and answered a read without an acknowledged write.

**Cause.** A router confirms a fresh read by asking one secondary, and only links between members [carry uptimes](../../decisions/lost-uptime.md).

**Fix.** A secondary's word counts only while it has *standing* with that router's thread (`router/runtime/secondaries.rs`). It gains that when the primary confirms its own lead, over links on which uptimes are checked.
It keeps it by answering again within 100 ms, on the same link. A snapshot from before its last answer cannot carry on that link, and a later one is too young for its peers to tell either. A transaction's first lock goes by the same rule.

**Cost.** A thread's first read of a group after 100 ms of quiet takes the primary's own check, which is one more round trip between members. Nothing new is sent or stored, so it needs no gate.

**What failed.** With a span of one second the script still showed it: the election, the write and the restore take half of that.
And standing was first judged as the page came, which ran every slow read twice. It is now judged as the secondary's answer comes.

**What was not done.**

- *Routers keep sightings.* A router that has just started has none, and one whose machine was frozen has a false one.
- *The secondary answers only if it has heard from a peer lately.* That would pass the script, whose stopped process sees time go by. A machine that is really restored believes that it has just heard.

**Test.** `a_secondary_confirms_no_read_after_a_silence_or_on_a_new_link`, in `crates/router/tests/router/secondaries.rs`.
