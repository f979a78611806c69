# A reload accepted a certificate that could not answer

*2027-01-09 · operations · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** One that was only for clients was taken, and a restarted router then reached no node of that group.

**Cause.** [The first fix](bug-reload_accepts_a_certificate_that_is_no_members.md) checked only its name.

**Fix.** It is verified as a caller would verify it.

**Test.** The script, which `make test` runs.
