# A lost reply doubled a time series in a lone MongoDB

*2027-01-09 · backups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** An import stored 200 measurements for 100, and exited 0.

**Cause.** The tools repeated an unanswered write even if the server had no retryable writes.

**Fix.** They then fail instead, and say why.

**Test.** The script, which `make test` runs.
