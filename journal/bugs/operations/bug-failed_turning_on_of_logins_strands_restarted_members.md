# A failed turning on of logins stranded restarted members

*2027-01-09 · operations · fixed*

**Found by** the independent check of tools, 2027-01-09.

**How it showed.** `cluster up --set auth=true` failed on a running cluster, and a member that restarted afterwards could reach no peer.

**Cause.** `up` and `restart` each saved any setting before trying it.

**Fix.** Both take settings through one function, which refuses to turn certificates on or off while any process runs.

**Test.** The script, which `make test` runs.
