# A machine that returned after its name was taken voted at once

*2027-01-05 · replication · fixed*

**How it showed.** A new machine took a member's name, caught up, and acknowledged 50 writes with the primary. Those two were
then lost from view. The old machine, which had only been frozen or had only crashed, elected a primary with the third
member, and the writes were gone.

**Cause.** A mark proves that a disk is the last that ran on its machine, not the last that ran as its member. The peers believed any
run that answered a nonce.

**Fix.** A run that passes the gate without a mark takes a new *admission*, numbered above its member's last
(`replica/src/admission.rs`). Both peers sync the number before they answer, pass it on in their answers, and heed no lower one. That covers a new
machine with a copy of the disk as well as an empty one. The old machine is told, erases its mark and goes back to the gate. It
takes the place again only once the new one has stopped, and then as any old disk does.

**Tests.** In `replica/tests/group/identity.rs`: `a_machine_whose_name_was_taken_catches_up_before_it_votes`,
`of_two_machines_that_run_as_one_member_one_waits_until_the_other_stops`, and the seeded
`no_committed_write_is_lost_whoever_takes_a_members_name`. Two tests beside them switch the rule off and see writes lost. The model is
`nor_does_a_machine_that_takes_a_name`.

**Cost.** The log's state and the members' messages changed; each message is about 16 bytes longer, with the founding. Speed was not measured. A member
that has rebooted now needs both peers to *sync*, where it needed them to answer, so a peer whose log cannot be written holds it up. An empty or
old disk passes the gate a heartbeat or two later, or a second later if the node before it went silent without closing its links.

**An independent check** ran the script, 4,200 new seeds of each of the replica's two seeded tests, and 4,300 of the simulator's. On real
processes under load it went through 134 rounds of reboots, deaths at the gate, emptied disks and interrupted replacements. None of 94,927
acknowledged writes was lost. A second disk that is lost while the new machine is at the gate was not staged.
