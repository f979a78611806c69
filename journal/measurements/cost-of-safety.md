# What the safety fixes cost the main job

*2027-01-04 · speed · record*

**Problem.** Between `c70145b` and `a895522` every request gained a [work budget](../decisions/work-budget.md), a guard against
[panics](../decisions/containment.md), bounds on its messages, and one check on each stored document. We allowed all that to make the
main job 3% dearer, which is less than a crowded machine can show.

**Method.** An otherwise idle 32-core AMD EPYC virtual machine ran both release builds alternately, seven times each. Each
run had a fresh cluster of five groups and two routers, 50,000 documents, and 128 clients flat out for 8 s. Both builds were
driven by the same generators, those of `a895522`. No run had a failure or a wrong answer.

| Writes for a second of the servers' CPU: median (range) | `c70145b` | `a895522` | Dearer by |
|---|--:|--:|--:|
| `waybill bench` | 2,493 (2,335 to 2,543) | 2,434 (2,304 to 2,497) | 2.4% |
| The Go job | 2,149 (2,035 to 2,216) | 2,115 (2,028 to 2,144) | 1.6% |

| Writes a second | `c70145b` | `a895522` |
|---|--:|--:|
| `waybill bench` | 22,630 (21,176 to 23,280) | 22,380 (21,255 to 23,047) |
| The Go job | 17,536 (16,530 to 18,351) | 17,710 (16,809 to 17,947) |

**What that shows.** The fixes cost about 2%, which is within the allowance. The cost is probably real: the new build was
dearer in 12 of the 14 pairs of neighbouring runs. But single pairs range from 2.4% cheaper to 5.0% dearer, and the 95%
interval of their mean is 2.0 ± 2.2% for `waybill bench` and 1.7 ± 2.4% for the Go job. So these runs do not rule out 4%.
They are short, and their data fits the cache.
