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

## A second check

**The same could happen the other way round.** The third member came back just as the refusal became final. The newcomer stopped, and the primary accepted an application that was still on its way.
A newcomer now stops applying at that point, and stays for three more election timeouts. If it is seated meanwhile, it goes on. A refusal takes that much longer.
Test: `a_newcomer_is_refused_or_seated_and_never_both_whenever_the_third_member_comes_back`, which failed without that. This awaits an independent check.

It is a wait, and no proof. By reading, the two can still meet if that last application takes longer than the wait to be committed, as it would if the third member failed again at once. That was not staged.
No write is at risk, since both other members then hold them all.
