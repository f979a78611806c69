# A backup that followed a copy's restore vouched for a lost transaction

*2027-01-09 · backups · fixed*

**Found by** an independent check of restores, 2027-01-09.

**How it showed.** That backup was restored in full. It had none of the transaction's writes, and the status stayed `committed`.

**Cause.** The copy's restore had stored its own backup's commits as `spared`. The next backup inherited those, and its restore gave them its own name.

**Fix.** An inherited document loses that flag, and is only possible. While a loss is unrepaired, a backup is not certain of any inherited commit either.

**Cost.** Those commits are unknown after such a backup is restored.

**Test.** The script of this name, which `make test` runs.
