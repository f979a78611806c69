# A late write brought a dropped user back

*2027-01-05 · security · fixed*

**How it showed.** A router was paused just after it had checked a restore's permit, with the insert of a user on its way.
The restore repeated `createUser`, an operator dropped that user, and the insert then arrived.

**Cause.** Every other change replaces a revision, which a repeat has replaced already. An insert has none to lose.

**Fix.** All that is inserted is a vacancy, which nothing takes for a user. The user then replaces it by compare-and-set
(`router/src/access/users.rs`).

**Test.** `a_late_create_user_brings_no_user_back` in `crates/router/tests/router/permits.rs`, which holds up each write in
turn.

**Cost.** Three more round trips to the catalog for `createUser`. A router that dies in between leaves a vacancy of a few
bytes, until that name is used.

**Independent check.** The late write was only read: every reader of users leaves vacancies out, and a vacancy's random id lets it
be replaced once. Staged, 25 times: six `createUser`s of one name raced through two routers, and then six `dropUser`s. One of each
succeeded, and the user was the winner's.
