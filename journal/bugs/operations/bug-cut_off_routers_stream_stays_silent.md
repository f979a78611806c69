# A cut-off router's stream stayed silent

*2027-01-09 · operations · fixed*

**Found by** the independent check of streams, 2027-01-09. A check of the tests found the missing label on the same day.

**How it showed.** A router that reached no group answered every `getMore` of a stream with an empty batch, so its driver never resumed on a healthy one.

**Cause.** A stream takes every transient error as a wait, the router's own isolation included. And had it failed, no driver would have resumed: only the fail point gave `ResumableChangeStreamError`,
so pymongo's tests of resuming passed on a label that no real error had.

**Fix.** An empty batch on a router that is cut off becomes `HostUnreachable`. `reply::labels` gives the label, for real errors and the fail point alike. It costs nothing.

**Test.** `tests/test_cut_off_streams.py`.
