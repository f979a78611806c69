# A collated `distinct` was refused well under its limit

*2027-01-09 · queries · fixed*

**Found by** the independent check of clients, 2027-01-09.

**How it showed.** An answer of 12 MB got error 17217 under the collation `en`.

**Cause.** The router counted the bytes of each value's key, not of the value.

**Fix.** It counts the values. Their keys have a limit of their own, 128 MiB, so one `distinct` may now hold that much more memory.

**Test.** The script, which `make test` runs.
