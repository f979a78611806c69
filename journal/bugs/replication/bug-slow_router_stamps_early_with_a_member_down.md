# A slow router stamped early dates while a member was down

*2027-01-05 · replication · fixed*

**How it showed.** By reading, and then on real processes. Of three machines one was down, and another, with a router and the remaining backups, was two hours slow.
That router's `$$NOW` stood still at the moment that the first went down. A TTL index would delete such documents early, once that machine returned or the clock was put right.

**Cause.** A router [corrects its clock](../clocks/bug-slow_clock_expires_fresh_documents.md) by the dates that primaries tell it. So that a fast primary would not spread its error, it told no date beyond its backups'
latest readings. Those were not carried forward, and the best of them was the absent member's last.

**Fix.** They are now carried forward by the stopwatch, as they already were for the primary's own stamps. And one backup alone does not hold the date back
(`Testimony::median` in `protocol/src/witnesses.rs`). What expiry takes to be surely past is unchanged.

**Tests.** `a_primary_tells_a_slow_router_no_early_date_even_with_a_member_down`, and `test_nor_does_a_slow_router_while_the_backups_beside_it_are_the_only_ones`
in `test_wrong_clocks.py`. Both fail without the fix.

**Cost.** A fast primary that has heard from only one backup since it started tells routers its own date. They follow only if most primaries do that. Late dates delete nothing early.

## Independent check

By reading, and under the load in [the page on freezes](bug-frozen_machine_stamps_early_as_it_thaws.md). The date that is carried forward goes only into stamps, never into what expiry takes to be past, and it is still
no later than the primary's own stamp. Nothing was found.
