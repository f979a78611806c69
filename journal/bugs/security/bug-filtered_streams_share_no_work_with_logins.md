# Filtered streams shared no work with logins

*2027-01-09 · security · fixed*

**Found by** an independent check, 2027-01-09. No release had it.

**How it showed.** They cost a router three times the processor time of 0.3.0.

**Cause.** a09d0578 put the reader's tag in `Presentation`, and only a stream with the default one tested the shared rendering of an event.

**Fix.** The tag no longer counts. It changes only `lsid`, and only in the reader's own transactions, so for those the shared test takes that field as unknown.

**Test.** `a_users_filtered_stream_drops_an_event_without_a_copy_of_its_own`, which counts work.
