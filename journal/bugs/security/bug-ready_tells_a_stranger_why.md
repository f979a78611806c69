# `/ready` told a stranger why

*2027-01-05 · security · fixed*

**How it showed.** By reading, and then in a test: with TLS on, a caller without a certificate was given what a recovering node waits for.
That is the text of `/status`, which is closed to strangers. It was not shown to quote a document's key, but it can carry an error of
the store's, and nothing keeps a key out of those.

**Cause.** `/ready` is open to anyone, and gave its reason to all.

**Fix.** Whoever may not read `/status` is told only `recovering`.

**Test.** `test_a_stranger_is_not_told_why_a_node_is_not_ready` in `tests/test_tls.py`.

**Cost.** An orchestrator's log of failed probes says less.

## Independent check

The test fails at 8d0580a. Status codes are as they were, so no probe is affected.
