# The last check after the new commit path

*2027-01-08 · testing · record*

All on `cfcdd802`, on a shared machine.

| Run | Result |
|---|---|
| Every fixed bug's script | 216 of 217 are gone, and **one showed**, as below. The four open ones show |
| Promises, seed 81120, 13 faults | No violation, but **inconclusive**: 180 s was too short for 16 of its kinds of fault |
| Seed 81121, with those 16 kinds, 29 faults | Holds |
| `prepared-failover`, `coordinator-loss`, `long-partition` | Pass |
| `make test` | **Two tests failed**, as below |

**A wrong answer.** After a restore in place, an erased commit was called `committed`, in 3 of 24 runs of its test. A router asks any three groups for their count of restores, and believes the first.
One that had not heard of a removal could ask the removed group, which is told of no later restore. The old probe of every group probably hid this. A closed group now refuses the question.
Since then 47 runs have passed and none has shown it. One more could not start, because two launchers tidied the same marks at once; that is fixed too.

**A build that outran its faults.** `test_indexes_are_built_under_writes_…` needs three kills to fall within a build, and three indexes now take one pass. It has four times the documents, and the same faults and checks.
Whoever changed it did not write the build, but **nobody else has checked that change**.

**`long_batches_receipts_depose_a_primary`** saw three elections of the catalog, at a load of about 100. It was run once more at about 30, and saw none, though another user's write waited 7.4 s. Starvation is likely, but not shown.

**Not traced**, each once, at a load above 100: `cluster status` found a member unreachable just after its restart, in `test_the_launcher_trusts_both_authorities_…`; and several `…_time_to_lead` tests met an election. All passed in `make test`.
