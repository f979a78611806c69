# A replacement that was refused took effect

*2027-01-05 · replication · fixed*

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
At first a newcomer was made to stop applying at that point, and to stay for three more election timeouts.
Test: `a_newcomer_is_refused_or_seated_and_never_both_whenever_the_third_member_comes_back`, which failed without that.

## A third check

**That wait was not enough.** If the third member failed again just as the primary agreed, the newcomer stopped, and the old node was shut out when the third came back.

**The fix** replaces the wait. A primary accepts only an application that names its current *invitation*: its term, and how many refusals it has sent. It answers any other that it would accept with an invitation.
So a refusal voids every earlier invitation of that term, and those of earlier terms are settled already, since a primary has applied an entry of its own. A newcomer ignores a refusal that is older than an invitation
which it has used. When it stops, nothing that it has sent can seat it.

**Tests.** `nor_both_however_long_its_last_application_takes_to_commit` and `nor_both_whatever_happens_meanwhile` (replica) failed with the wait.

**The cost.** One more round trip to be accepted, and a refusal is three election timeouts sooner again. The messages between members change. A newcomer that is restarted forgets its invitations, so it relies on
refusals that go on for three election timeouts being a current primary's.

## Independent check

**No newcomer was both refused and seated**, in 1,500 seeds of `nor_both_whatever_happens_meanwhile`, and none hung. The tests of replacing, and `replace-live`, `replace-dead` and `replace-paused` under load (seed 13001), passed.

**Mended: good replacements were refused.** Any two refusals that were three election timeouts apart were final, whatever had come between, and each new primary refuses for a moment. The extra round trip made that likely on a slow link.
900 replacements of a dead member were staged, with delays of up to 2.5 s, lost messages, cuts, and restarts of the primary or the newcomer. 1 was refused before invitations, and 111 with them. Now a pause of an election timeout
starts the count again (`REFUSAL_LAPSES`), and 9 are, each after three timeouts of refusals. `brief_refusals_by_one_new_primary_after_another_are_not_final` failed before.

**What it still costs.** While one newcomer is being refused, another whose round trip is longer than a heartbeat has to wait: 3.6 s where it was 0.2 s, at 400 ms. If something keeps restarting the refused one before it can give up,
the other waits for as long as that goes on. At 120 ms it did not wait. By reading, a newcomer that outlives its whole group must be restarted, if the new group's term is lower than that of its invitation.

## Independent check of the unbroken run

**Nothing broke it**, and its test fails with the lapse taken out. By reading, it can only put a stop off, so it cannot make a newcomer both refused and seated. `cluster replace` has no time limit, and forgets a newcomer only once that has stopped.

So the question was whether one that should stop still does. 300 replacements were staged beside a third member that was cut off, with up to half of the messages lost, and others repeated or late. None was seated.
With the newcomer's delay at 0 or 300 ms, 199 of 200 stopped, within 8.9 s. Without the lapse all did, within 5.1 s. The other was still waiting after a minute, at the heaviest loss, and the member that had refused it no longer led.
At 2.5 s all 100 waited, with or without the lapse, and that member no longer led either. No real processes were run.
