# Holding a group's entries apart: rejected

*2027-01-08 · speed · current*

**Problem.** At 1,167 writes a second for each group, a write costs three times what it does in full batches. A prototype that kept entries 3 ms apart had gained 31%, for 2 ms on a move.
That was with claims and pre-commits switched off, and with the log on a thread. A move's median already misses its target, so it may not get worse.

**What nobody waits for** already rides with other traffic: a decision's entry and its reply, `Forget`, the commit index, and the second backup's entries. Under load so do checks of the lead, of which 0.05 a write were left.
So we tried keeping back only what no *transaction* waits for. The commit "node: try holding entries and checks apart" has the code, and the next removes it.

Five groups at 5,835 writes a second through the Go driver, for 3 s, three times in turn, on 32 AMD EPYC cores. The build had no LTO, and the host was a slow one.

| Least gap after an entry | Writes per CPU-second | Median move, ms | Entries a write |
|---|--:|--:|--:|
| None | 797, 782, 798 | 11.5, 11.9, 11.7 | 0.71, 0.68, 0.69 |
| 2 ms, for writes outside transactions | 783, 761, 790 | 12.8, 11.5, 11.4 | 0.58, 0.67, 0.67 |
| And for the checks of reads | 809, 778, 787 | 13.7, 10.6, 11.5 | 0.51, 0.73, 0.66 |
| 1.5 ms, for transactions too | 791, 842, 817 | 15.0, 11.8, 12.5 | 0.42, 0.50, 0.49 |

Flat out, the third row made 999, 1,165 and 1,103 against 1,029, 1,164 and 1,082.

**None is kept.** We had guessed 8% for the third row, and it gained nothing: moves are 15% of the writes, but their claims, votes and pre-commits ask for most of the entries.
The last row saves 30% of the entries and a sixth of the backups' CPU, which is only 2% of the whole, and it slows a move. Entries already wait for the one before,
and the direct log has made each cheaper. A host whose entries commit much faster would have more to gain, and was not measured.

## Considered, and not built

- **Letting `Decide` wait for another packet.** It is 0.47 of a router's six packets a write, and locks would be held for longer.
- **Likewise the last two claims.** A claim's requests are dropped once three have been answered, so those two would often never go, and they are what survives a loss.
- **Not waking a primary for its own sync**, when the backup's answer will wake it anyway. We estimate 1 to 2%.
