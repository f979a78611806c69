# A prepare of format 29 met the loss of a group

*2027-01-08 · lost-groups · fixed*

Format 29 acknowledged most commits once every group had prepared. So such a prepare [is presumed committed](../../decisions/ratify-every-commit.md#format-29) if one of its groups is lost.
Reading showed two ways for that to go wrong, and staging them found a third. The stories are in `crates/router/tests/router/one_round.rs`.

| Story | What happened | Now |
|---|---|---|
| A group misses the acceptance of another's loss, and comes back on its own disks | It took the successor's refusal for the lost vote, and aborted its part of an acknowledged commit | Fixed |
| The lost group had dropped the transaction, and then given away the range that it wrote to | Half of it committed, beside a document that lacked the other half. Format 29 itself got this right | Fixed |
| The lost group had refused it, and no other knows | It commits in the rest | [A node refuses to start on such a prepare](bug-prepare_of_format_29_is_taken_on_unsettled.md) |

## A successor's refusal

The first guess was to delete the exception that the fix for two rounds had made for these prepares. That commits half of a transaction **with no loss at all**: a group that took over a year ago is a successor too, and its refusal is a true one.
With two rounds that does no harm, since nobody has pre-committed what it refused. With one round the two must be told apart.
Clocks cannot do it, and nor can the groups' own lists of losses, since a group that was added later has missed them too.

So accepting a loss now adds the lost incarnation to `predecessors` in the group's catalog entry, which format 29 never wrote. If the list exists, no prepare of format 29 can have reached this successor, and its first entry is the incarnation that voted.
A loss that format 29 accepted while another group was away is still settled as that release settled it. The steps for upgrading ask for every group to be whole.

## What a donor held

Format 29 left with each range's recipient [a list of the attempts that the donor still held](bug-lost_refusal_commits_half_of_a_transaction.md). Those rows had been left unread. They are read again, before the presumption is made,
and an attempt that wrote to the donor before its list and is not on it is aborted. A move by the new build leaves such a list too. One for each move is enough, since no attempt of format 29 begins after the upgrade.
It costs a move two requests. The abort is an ordinary one, which a group ignores once it has presumed, and which every later settling sees. So two routers with different evidence cannot split a transaction.

## Why the rest cannot be fixed

Take two runs of format 29 in which G0 and G1 prepare a transaction, and its router then stops for the upgrade.

1. G2 prepared too. The router had all three votes, told its client that it had committed, and stopped before it sent the decision. It told earlier voters the commit time, which they did not log.
2. G2 had lost the transaction with an election, and refused.

G2 then loses all its disks. A router stores nothing, groups do not speak to each other, and the claim replicas were written before any vote. So every disk that is left holds the same bytes in both runs,
and whatever reads them decides both alike. To abort loses an acknowledged write in the first. To commit applies, in the second, writes whose client was never told that they had aborted: format 29 reported a refusal only once every group had it.
The part that was refused is gone with G2 in either case. The harm is that another transaction may have taken the same documents in G2, so both commit elsewhere. That is the lesser, and it stays. [An independent check](../../reviews/check-of-earlier-votes.md#the-arguments-that-no-fix-exists) agrees.

The window is from the old build's stop until a router of the new one has polled the prepare, which each new primary asks for at once. Stopping the applications first, and letting the old build settle, closes it.
