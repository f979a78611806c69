# An independent check of the shorter manual

*2027-01-10 · operations · record*

The manual had just been cut from 56,000 words to 35,000. The check followed it on a release build of 03e05727, on loopback addresses, without reading the server's source. It then compared the pages with those of 900adba2. **No step lost data that the manual does not warn of, and one runbook left a dropped user able to log in.**

## What was followed

The load was three clients' transfers, each with a record. Every acknowledged record was looked for afterwards, and the balances were checked against the records.

| Steps | Result |
|---|---|
| The README's example, and the tutorial | Every output was as printed |
| Deploying, and its restart loop | 3,123 transfers, with no error and none missing |
| The rolling upgrade from 0.4.0, its undoing, the upgrade again, `finalize`, and growing and shrinking a group | 10,764 transfers, with no error and none missing |
| Five members by hand after `cluster init`; vouching for a catalog of five that had two dead, and replacing those | Worked. One of the three had kept its mark, so only two vouchings were needed |
| Renewing a certificate, and changing the authority | 551 transfers, with no error |
| Key zones, through PyMongo and MongoDB's shell | The zone's keys began in the zone, and a move out of it was refused |
| A standby with logins, a planned switch, and going back | All 564 transfers arrived, and came back |
| Two lost disks, and a vouching for an old image: `RangeLost`, error 276, and writes that were given up | Each repair worked as written |
| A lost group, restored from an archive; a lost catalog, restored from a backup | All 737 transfers came back, and all 100 documents |
| A vouching for an old catalog; a machine with a new name | Worked, except that a dropped user came back |

## What stopped or puzzled it

Each is mended in the manual.

- **An old catalog brings dropped users back.** One logged in and read data after the runbook's last step, and a newer user was gone. Neither the old manual nor the new said so.
- **"Keep `next` in place of `secrets`"** discards the plan and the lists of units, if that directory is the one that `cluster init` made.
- **A planned switch failed to log in to the source,** since the two clusters had different passwords. After going back, `admin` had the other cluster's password.
- `cluster shrink` without `--dir` left a cluster from `cluster up` reporting two members as missing.
- A dropped collection loses its key zones, `--keep-days` was used but not explained, and release 0.4.0 calls itself 0.3.0.

## What the cut had changed

These were found by reading. Only those marked *tried* were checked on the binary.

| Kind | Sentences |
|---|---|
| Stronger than the product | A replaced member "is never heeded again"; any request that stops a primary is held back; a snapshot always moves forward; `committed` never needs the catalog; `noCursorTimeout` has no end; all that is missing gets error 238 (tried) |
| False | The query language's page lists every operator; the index on `_id` can become global |
| Promises that had gone | Large requests depose no primary; a number below the session's highest is refused; a named consumer keeps history on a full disk |
| Warnings that had gone | Deletions count towards a transaction's 32 MiB (tried); zones go with their collection (tried); `migrate` does not compare the target's other collections; a transaction that wrote first to a lost group can be `OutcomeUnknown` |

Both manuals named only two causes of `OutcomeUnknown` in the guarantees, while their runbooks gave two more: a vouching for the catalog, and an unplanned promotion. The guarantees now name all four. No upgrade step had gone.

## What was not tried

Real machines, `ssh`, systemd, Kubernetes and the packages; an upgrade across machines or with a full stop; the loss of a standby's source; "Old machines have elected"; S3; and `migrate`.
