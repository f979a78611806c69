# A role without the action could refine a shard key

*2027-01-10 · security · fixed*

**Found by** the independent check of security, 2027-01-10.

**How it showed.** `enableSharding` allowed the command, and `refineCollectionShardKey` did not.

**Cause.** The action was still listed among those that guard nothing.

**Fix.** The command asks for it, and the built-in roles that may shard have both.

**Test.** `test_refining_a_shard_key_takes_the_action_of_that_name` in `tests/test_roles.py`, and [the script](../../../tests/bugs/security/role_without_the_action_can_refine_a_shard_key.py).
