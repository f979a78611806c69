# A rare kind of command starves behind a crowd of its own address

*2027-01-10 · limits · fixed*

**How it showed.** The `flood` workload had [stalled a group's probes for 24 s](../../reviews/gate-links-and-riders.md), which was put down to the first rush at the gate. That guess was wrong.
In a kept history the group never paused for more than 0.1 s in serving the crowd, while in four of five waves the probes got nothing for 13 to 16 s.

**Cause.** [The gate](../../decisions/the-gate.md) keeps four places for kinds of command that have nobody in line. A probe that found all four in use joined the line. Its kind then had a waiter, so the next probe joined too, and so on for as long as the flood lasted.
The line was 10 s long, and a probe gives up after 4 s, so none reached its head.

**Fix.** A free place of the reserve goes to the oldest waiter of a *rare* kind, which is one that makes up a sixteenth of the line or less. Rare kinds take turns.

Letting all kinds take turns was not built. It would give a crowd's minor kinds as many places as its main one, and so change which of an application's work gets done under overload.

**Cost.** A rare kind of transaction that goes on to a full group now gets in four at a time, where it waited in line. Two of the router's tests that want transactions to wait therefore start more of them.

**Tests.** [The script](../../../tests/bugs/limits/rare_commands_starve_behind_a_crowd_of_their_own_address.py), in which a read waited 3.5 s before the fix, and
`a_rare_kind_of_command_passes_a_crowd_of_its_own_tenant_even_after_it_has_found_the_reserve_in_use`.
