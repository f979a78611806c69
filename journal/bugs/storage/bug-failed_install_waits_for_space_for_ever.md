# A member whose disk filled as it installed a copy waited for space for ever

*2027-01-05 · storage · fixed*

**How it showed.** It was found by reading, and then staged. A resync's last rename finds no room. The primary dies, and its successor's log reaches back far enough, so the
member asks for no other copy. A minute after there was room again it still waited for "space on its disk", and the group had no second member fit to lead.

**Cause.** A store is closed to be replaced. After such a failure it answered "full" until the next write opened it again, but the member starts no write while it answers so.
That was lucky. The old store would have come back without what it had not flushed, and the next entry would have been applied over the gap, unnoticed.

**Fix.** A store whose replacement a full disk has cut short counts as damaged, so the member copies again, whoever leads. Nothing reopens it. The next replacement first finishes the last.

**Test.** `a_store_whose_replacement_found_no_room_takes_no_entry_until_it_is_replaced`, in `rocks/tests/quota.rs`, refuses each rename of an install and a wipe in turn. Without the fix the store takes
the entry. The script shows the wait without the fix, and with it counts every document once that member leads.

**Cost.** That member copies a whole store where the log might have done, and counts a damaged store.

**Independent check.** It ran the test and the script, and read all three callers: an install, the wipe of a store whose log is whole, and the discarding of one to make room. Each is left with damage noted, applies nothing, and tries again.
Staging needs no open store, and a restart finds what a crash at that step would leave. It found no fault. It did not fill a real disk, nor take the fix out.
