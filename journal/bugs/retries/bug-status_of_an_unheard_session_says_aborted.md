# A session that nobody had heard of was `aborted`, and then committed

*2027-01-05 · retries · fixed*

**How it showed.** With logins on, a user asked about another's transaction before its first statement had arrived, and was told
`aborted`. It then committed.

**Cause.** The question was taken to be about the asker's own session, and only that one was fenced.

**Fix.** Refusing the question would leave a user whose own first statement was lost without an answer. So the answer is made true
instead. If nobody has used the session, the router also fences the number for a namesake that is no user's (`SessionId::anyones`), and
each group refuses that number to every namesake, in a transaction or a retryable write. The router then looks again for users of the
session, since one may have come before the fence. It is an ordinary fence, so groups that are added later are given it too.

**Test.** `test_an_id_that_is_called_aborted_before_its_session_is_heard_of_is_nobodys_to_use`.

**Cost.** Such a question takes about twice the rounds, and leaves two records in place of one. A group looks for two more rows when
it loads a session, and once more after any such question. A user who knows another's session ID before its first write or transaction
can make chosen numbers of it fail, and can do nothing once it is in use. Not measured.

**An independent check** ran the script, and read how the fence meets cached, idle and prepared sessions. It found no wrong answer, and no way to fence a number of a session that is in use.
A real user's tag is that of `anyones` once in 2^40, as often as it is any one other user's, and comes from a key that no user has. Without logins a client can
choose such an ID, but that only refuses numbers to IDs that share its first 88 bits, whose status it could ask for anyway.

## Nobody may spend another's number

That cost was a hole: any user who learned a session's ID early could make its numbers fail. The three aims conflict. For a session that nobody has used, `aborted` is either false of some user's coming transaction, or stops it.
So where there are several users the question is now refused, as it already was to an operator, unless something says whose session is meant: `user`, a recovery token, a restored backup, or the command's being sent in that very session.
Each of those fences only that user's own. With one user nothing changes.

The price falls on a program that asks from another session, names no user, and whose new session's first statement was lost. It gets error 13, whose message says what to add. Its old test pinned the hole, and
`test_only_its_own_user_can_spend_a_number_of_a_session_that_nobody_has_heard_of` replaces it. `settle: false` asks with no fence at all (`router/src/transaction/look.rs`).
