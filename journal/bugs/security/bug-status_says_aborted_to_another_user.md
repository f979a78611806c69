# A committed transaction was `aborted` to every other user

*2027-01-05 · security · fixed*

**How it showed.** With logins on, an operator who was handed an ID, `root` included, was told `aborted` of a commit. So was
anyone after logins were turned on or off.

**Cause.** A session's ID was hashed with its user's name, so the question was about a session that had never existed, and
nothing could find the one that had.

**Fix.** A stored ID is now a *stem*, hashed from the client's ID alone, and then a secret *tag* for the user. So one short
scan finds everyone's sessions under an ID, a dropped user's too. Before a router says `aborted` to a caller who named no
user and brought no token, it asks every group who has written under that ID, with a user or without (`Request::Namesakes`,
which fences nothing). If that is somebody else, `hostManager` gets their status and anyone else a refusal. If it is nobody,
`hostManager` is refused too, unless it is the only user.

**Before it has written.** At first, an ordinary user who asked about another's first transaction was still told `aborted` if that
had only read. Groups now count the sessions in their [seats' rows](../../decisions/one-fate.md) too, and namesakes share a bucket, so that takes five
more short scans (`test_another_users_first_transaction_is_not_called_aborted_before_it_writes`). This part has had no second check.

**Before the cluster has heard of it at all** was [mended later](../retries/bug-status_of_an_unheard_session_says_aborted.md).

**Tests.** `test_another_users_commit_is_never_called_aborted` and `test_a_commit_keeps_its_status_when_logins_are_turned_on_and_off`.
`test_a_transaction_belongs_to_its_user` had expected the wrong answer. It now expects the refusal, and still `aborted`
when the forger names himself.

**Cost.** Such an `aborted` takes two more rounds to every group, which log nothing. A new message, and stored IDs of users'
sessions have a new meaning. Not measured.

**An independent check** tried some 2,000 transactions with logins on, half of them raced by a question from their user
(with a token or without), from `root` or from another user, while primaries were killed and groups removed and added.
It asked again afterwards, with the removed group's nodes dead. No commit was called `aborted`, and the other user was
never told `committed`. The changed test is as strict: it keeps each old assertion, for the forger's own session. It
found by reading that the tag alone chose the receipt group when there were 2, 4 or 8 groups, so that all of a user's
sessions had the same one. The tag is now masked by the stem (`one_users_sessions_differ_in_their_last_bits`).
