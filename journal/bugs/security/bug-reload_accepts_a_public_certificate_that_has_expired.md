# A reload took a public certificate that had expired

*2027-01-10 · security · fixed*

**Found by** an independent check. Every process said "reloaded", and then no driver could connect, not even to reload the right file.

**Cause.** Only `member.pem` was verified. The dates of `public.pem` were read for a metric alone.

**Fix.** A reload refuses a chain with a certificate that has expired, is not valid yet, or is not for servers. Its authority and its names cannot be checked, since only drivers know what they trust and call.

**Test.** `a_reload_refuses_a_public_certificate_that_no_driver_would_accept` (server).
