# A reboot during `cluster replace` stopped the group

*2027-01-05 · replication · fixed*

**How it showed.** The machine rebooted before the group had accepted the newcomer. The other two members waited at the gate for the
old node, which `cluster up` no longer started.

**The cause.** The launcher struck the old node from its list when the replacement began, and not when it ended.

**The fix.** A replacement is `unfinished` in `cluster.toml` until the launcher has seen the newcomer catch up. Until then `cluster up` starts
the old node too. If the group has accepted the newcomer after all, the old node is told so and stops by itself.

**Test.** `test_a_group_comes_back_from_a_reboot_before_it_has_accepted_a_replacement`.

**The cost.** One more field in `cluster.toml`.

**An independent check** killed the launcher and rebooted at random moments of a replacement, under load. It broke the fix where the old node had lost its
disk, which is the usual reason to replace one. The others were started with the newcomer's address, so the empty old node took itself for a stray and stopped, and they
waited for it for ever. They are now given the old address until the replacement has finished. The test has a case for it.
