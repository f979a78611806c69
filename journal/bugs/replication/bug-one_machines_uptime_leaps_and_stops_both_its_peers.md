# One machine's uptime leaps, and stops both its peers

*2027-01-10 · replication · fixed*

**Found by** [an independent check](../../reviews/moves-and-vouchings.md), 2027-01-10.

**How it showed.** A secondary came back with ten seconds more uptime, in a time namespace. The primary and the other secondary exited, and gave up their marks. 0.4.0 goes on serving.
No real machine's clock was tried.

**Cause.** [A peer's floor](../../decisions/lost-uptime.md) is timed by that peer's clock, and `UptimeWatch::meet` believes any one peer. Between two machines, a leap of one looks just like a loss by the other.

**Fix.** The accused still gives up its mark and all its memory. But in place of exiting it runs its own build again, in the same process (`server/reexec.rs`).
The other way was to ask the third member which of the two is wrong. That was not tried: it changes the rule that guards acknowledged writes, and the third may be down.

| What could outlive `execve` | What is done |
|---|---|
| `--new-group`, with a disk that was put back to empty | It is dropped. `--replaces` stays, as in any restart |
| A write on io_uring | The next run waits for its file's lock, as after a kill |
| The starter's variable, which would have the node wait for a byte | It is dropped |
| A request to stop | The node exits. From its last look at that request, the signal itself ends it |
| The event loop's narrowed affinity | The first is put back. No test shows it, since it needs a disk with one queue |
| A program that was replaced on disk | `/proc/self/exe` is the old build. The node takes its name back from `exe` |
| Ignored signals | They stay. The standard library's `exec` would stop ignoring SIGPIPE while other threads write |
| A mark or sightings that cannot be removed | The node exits, and so does not loop |

**Numbers.** Under eight writers, one member came back with ten seconds more uptime, 14 times, at most 2.5 s apart. Each peer started afresh 14 times. In three runs, none of 30,125 acknowledged writes was lost,
no read missed its own write, no client saw an error, and the longest wait was 3.9 s. Only the three standard descriptors were inheritable.

**What is left.** Each leap still costs the group a restart of the other members. A clock that keeps gaining does so for every two seconds that it gains, until that machine is stopped.
And they have no marks then, so if the leaping machine dies before they have heard from it, they wait as after a reboot.

**Tests.** `test_leaping_uptime.py`, and the script of this name.
