# A reboot during `cluster replace` stopped the group

**How it showed.** The machine rebooted before the group had accepted the newcomer. The other two members waited at the gate for the
old node, which `cluster up` no longer started.

**The cause.** The launcher struck the old node from its list when the replacement began, and not when it ended.

**The fix.** A replacement is `unfinished` in `cluster.toml` until the launcher has seen the newcomer catch up. Until then `cluster up` starts
the old node too. If the group has accepted the newcomer after all, the old node is told so and stops by itself.

**Test.** `test_a_group_comes_back_from_a_reboot_before_it_has_accepted_a_replacement`.

**The cost.** One more field in `cluster.toml`.
