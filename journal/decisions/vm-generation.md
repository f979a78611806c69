# Telling a restored machine by its VM generation ID

*2027-01-08 · replication · current*

**The problem.** [A machine restored with its memory](../bugs/limits/bug-machine_restored_with_its_memory.md) lost 50 of 50 acknowledged writes, and we had shown
that only a counter outside the snapshot could tell. We were wrong to call that hardware which cannot be had: hypervisors keep one for this purpose.

**Where to read it.** The ACPI device of that name only reseeds the kernel's generator. VMClock is a page that any program may map, with
`vm_generation_counter` at byte 104 if bit 8 of its flags is set. We took that from the kernel's header and from the patch that adds the field.
Its `disruption_marker` exists on more hypervisors, but also changes at every live migration, each of which would then cost a reboot.

**Where to keep it.**

| Option | Verdict |
|---|---|
| A sixth word in the mark | Growing the file changes its time, which breaks the seal. It needs a second format and a conversion. |
| In the log | The mark is what lies, and the log has no reason to change at a reboot. |
| Folded into the seal's inode word | **Chosen.** A seal is only compared. No format changes, and an earlier release's mark is one of generation 0. |

On a machine whose counter is not 0, the upgrade therefore costs one passage of the gate. That is right: nobody can say whether it was restored before the mark or after.

**When to check.** A timer, or the device's notification, leaves a window in which a vote can leave. A load from a mapping needs no system call, so it is done at every
peer's message and every flush. The flush alone looked enough, since nothing leaves before it. But a heartbeat that is handled first can call entries committed which the
restored log holds in an older version, and those would reach the store. A snapshot between the last check and the send repeats only what was decided before it.

**What a running node does.** Going back to the gate in place, as an outranked disk does, would need no supervisor. But the node's generator is in the snapshot, so two restores
would draw the same incarnation and nonces, and an old answer could pass for a fresh one. It exits. Its marks keep the generation that it started in, so the next run believes none.

**Tests.** `group/restored.rs` wakes a running snapshot beside a laggard, and loses writes unless it is told. `a_mark_is_believed_only_in_its_machines_generation` covers the file.
`test_a_machine_restored_with_its_memory_waits_for_the_member_that_has_the_writes` is the script's story. **All use a stand-in. No real device or restore was tried**, and the cost was not measured.

**What is left.** Machines without the device, which [their peers now watch](lost-uptime.md). Routers do not read it.
