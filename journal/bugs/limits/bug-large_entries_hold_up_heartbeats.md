# Large entries held up heartbeats

*2027-01-05 · limits · fixed*

**How it showed.** On links of 200 Mbit/s, one insert of 15 MiB had not ended after 20 s and 13 elections. There was no fault.

**Cause.** Sending it to both backups takes 1.3 s, and heartbeats waited behind it for longer than the election timeout. Each successor began again.
Once they could pass, a second cause showed: echoes were late behind the entry, so the primary blamed its own link and handed over.

**Fix.** A large message goes in pieces (`server/src/net/queue.rs`), and heartbeats, echoes, votes and checks of the lead pass it
(`PeerMessage::is_urgent`). Appends keep their order. Late echoes are excused while an entry of 1 MiB or more is on its way, for as long as it would
take at 80 Mbit/s and at most 5 s (`replica/src/echo.rs`).

**Tests.** `a_small_message_passes_large_ones_and_none_is_dropped` and `echoes_behind_a_large_entry_are_excused_but_not_for_ever`.

**Cost.** A primary with a bad link keeps the lead for up to 5 s longer if it is sending large entries.

**Not covered.** A heartbeat still waits behind what the kernel has taken, which may be 4 MiB; nothing under 200 Mbit/s was tried. The report
that a 30 MiB commit on a slow disk caused an election [has another cause](../../reviews/suspects.md#a-large-commit-on-a-slow-disk).

**Independent check.** Each large entry began the excuse anew, so under a bulk load a primary with a bad link never handed over. Now the oldest that is on its
way is timed, and once one is late, none is an excuse until five seconds have passed without another late one
(`a_stream_of_large_entries_excuses_only_links_that_carry_each_in_time`). A link that is slow to answer but carries such entries at over 80 Mbit/s is still excused.
