# An independent check of four late changes

*2027-01-08 · testing · record*

| Commit | Verdict | Why |
|---|---|---|
| `dc9fe744`, a feed's lifetime | Sound | The default is still 120 s, only `test_commands` hastens it, and ending a feed is always safe. By reading, only its test in `server` guards the change: the router's never hastens a feed. |
| `ad912be5`, the export's script | As strict | An unlisted collection counts as empty. Before the export, a new assertion rules that out for every accepted insert. After the import it shows as a difference. The script passes. |
| `3684b5f6`, a forgotten refusal | As strict | By reading: the new case is, step for step, the test from before `9cba51f9`, and the narrower one stays. |
| `6d77933c`, telling a donor that its router gave up | Needed, in a narrow case | See below. |

Most outages end an attempt only after 30 s, by when the donor's own 15 s have run out. With a recipient that refused every batch, the move resumed after 31.391 s
with the fix and without it. So the fix can matter only if the donor has heard from the router within the last 15 s, as when its replies were being lost.
`a_move_that_an_outage_cut_short_is_soon_resumed` now stages that. The move resumes within 4 s, and after 12.4 s without the fix.
