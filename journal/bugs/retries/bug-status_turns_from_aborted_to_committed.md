# A status turned from `aborted` to `committed`, and back

*2027-01-05 · retries · fixed*

**How it showed.** A transaction was aborted, and its status was asked with its recovery token while another group had no
primary: `aborted`. The same number was then run through another router, in that other group, and committed.

**Cause.** A token names the groups of one attempt. When one of them had refused, the router gave the other groups 0.2 s
to refuse the ID too, and said `aborted` whether they had or not. It wrote no fence for groups to come.

**Fix.** A token now only helps to find a commit. `aborted` is said as it is without one: once every group has refused
the ID and the catalog holds its fence. Until then the answer is `pending`.

**Test.** `a_status_is_pending_with_a_token_too_until_every_group_has_refused`, in `router/tests/router/reruns.rs`.

**Cost.** With a token, `aborted` waits for an election in any group, and costs a write in each. A commit that is repeated
with its token does not.

**An independent check** tried some 2,000 transactions with logins on, half of them raced by a question from their user
(with a token or without), from `root` or from another user, while primaries were killed and groups removed and added.
It asked again afterwards, with the removed group's nodes dead. No answer disagreed with the data. It did not run one
number twice, beyond the bug's own script.
