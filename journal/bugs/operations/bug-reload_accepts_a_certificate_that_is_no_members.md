# A reload accepted a certificate that was no member's

*2027-01-09 · operations · fixed*

**Found by** the independent check of tools, 2027-01-09.

**How it showed.** With `monitor.pem` copied to `member.pem`, the reload succeeded, and a router that restarted later could reach no node.

**Cause.** The reload checked the certificate's authority, but not the name that the other end of each link demands.

**Fix.** It makes that same check.

**Test.** The script, which `make test` runs.
