# A replacement that was refused took effect

**How it showed.** The third member paused just as `cluster replace` started its new node. The command said "g0-a was not replaced", and deleted and forgot the
new node. When the third member woke, g0-a was shut out, and said that its directory might be deleted. The group was left with two members, which could not
have passed the restart gate after a reboot.

**The cause.** The primary had logged the new roster, which needs the third member's sync. The newcomer goes on applying until that is committed, and the primary
judged each application afresh. So it refused what it had already agreed to, and the newcomer took that as final.

**The fix.** A primary does not refuse an application whose roster is in its log. The newcomer waits. A later primary can answer only once it has committed an entry of its
own, and by then that roster has taken effect or is gone.

**Test.** `a_replacement_that_has_been_logged_is_not_refused_when_the_third_member_falls_silent` (replica) failed without the fix. The case above was staged before and after it.

**The cost.** None. An independent check read the change, staged nothing, and found no fault.
