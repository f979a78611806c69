# The audit log

*2027-01-08 · security · current*

**Problem.** Trying the product as a new operator showed that `dropDatabase` and making a root user left no line anywhere. Only failed logins did, in a log that rotates at 32 MiB.

**Where it is kept.** These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| In the catalog | One place to look, and replicated. But a stranger's failed logins would become replicated writes, and nothing could be recorded while the catalog is down. |
| Through the router's ordinary log | `WAYBILL_LOG` would switch it off, `getLog` would show it to any monitor, and slow commands would rotate it away. |
| One file of its own | A pool that reconnects, or a tenant's temporary collections, would displace the one line that made a root. |
| A set of files for each of five categories | Chosen. A flood displaces only its own kind. |

A router has no directory of its own, and its container's is read-only. So the unit and `cluster up` supply one, and without it the lines go to standard error.

**Before, as well as after.** The obvious hook is the list of finished commands, which the slow log uses. But any router finishes a change whose own has died, so a drop could then happen with no line.
Writing a line at dispatch fails the other way: commands on users check rights inside their handlers, so anyone with a login could fill `users.log`. The line is therefore written when the handler first
*waits*. By then it has checked rights and arguments, and no request has left, since those leave only after the task yields. A test kills the router in the middle of a drop.

**Lists of what is allowed, in both directions.** An argument's value is recorded only if its name is listed, so a new argument leaks nothing. A command is recorded unless it is known to change nothing,
so the commands for roles, which were written at the same time, were covered without an edit.

**Floods.** In the test, 100,000 refusals from 50,000 addresses take at most 201 lines, whose counts add up to 100,000.

**What it costs.** The write is made on the router's thread, to the kernel's cache, and a sync follows within a second on another. A sync for each line would put every login's on the path of other clients' commands.
A failed write does not stop the command, as MongoDB's does by ending the process: a full disk on routers would then be an outage.

**Wrong guesses.** JSON was expected to keep a name on its line, but it lets U+0085 and U+2028 through, at which Python's `splitlines` breaks. And `bson`'s dates drop trailing zeros, so lines did not sort by time.
