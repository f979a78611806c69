# `migrate --drop` took a collection out of its zones

*2027-01-09 · security · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** The target's zones went with its collection, and both regions' documents ended in one group, with exit 0.

**Cause.** Unlike `import` and `restore`, it never looked at the target's zones.

**Fix.** It refuses, at its check and again before the drop, unless the source has zones of its own or `--exclude-zones` is given.

**Test.** The script, which `make test` runs.
