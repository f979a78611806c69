# A check of the rules for outdated memberships

*2027-01-09 · replication · record*

This is an independent check of 87fcc91c, 5120a6fe and 7628a165. Its labels are model-labelled. It was short, and ran no load with random faults. Causes are from reading.

**Found.**

- `new_router_follows_replaced_machines_of_a_group_once_vouched_for` (lost data; 3 of 3, control OK once). The catalog's membership version is noted with term 0, so any earlier vouching excuses an outdated membership to a router that has just started. A read missed 50 acknowledged writes, and a later acknowledged write was gone.
- `sound_disk_is_wiped_after_a_brief_start_and_a_missed_change` (other; 2 of 2, control OK once). Peers remember a generation that was claimed at the gate, and the claimant forgets it if it stops there. After a missed replacement it wipes its sound store. No loss of data was shown.

**Held, once each.** Running routers refused a fork of the catalog that had elected, and all five members then recovered. A rebooted member that only missed a replacement kept its disk.

**Inconclusive.** With the replaced machine on e52a04ea nothing was lost, but that node did not answer for its status, so no fork is known to have formed. The second script says OK on e52a04ea, which lacks the log line that it looks for.

**Changed tests.** They are as strict as before: five.rs and replacing.rs change only visibility, the router's harness gains a map that is empty by default, and the two bug scripts are unchanged. The new router test never vouches before the replacement. The decision says that seed 215 of an existing test now needs an operator; how that test accepts this was not read, nor was the model.

**Leads, not run.** A fork that changes its own members until its version equals the group's. Forked members of the old build, which do not doubt, confirming or denying a doubter. An old disk that is full or has a damaged store, and cannot be set aside. A crash between the wipe and the next sync. Shrinking, and lost groups.
