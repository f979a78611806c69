# `$currentDate` gave documents the same timestamp

*2027-01-05 · queries · fixed*

**How it showed.** An `updateMany` with `$type: "timestamp"` gave many documents one value. MongoDB's are unique on a
server.

**Cause.** The group read its clock without advancing it. So did a router that made an upsert's document or answered
from its own copy, and a shared increment used the wall clock.

**Fix.** Such an update ticks the clock. It is neither answered from a router's copy nor shared. As in a sharded
MongoDB, two groups may still give the same value.

**Test.** `test_no_two_documents_get_the_same_timestamp` in `tests/test_same_answers.py`.

**Cost.** Those updates queue for their document and take a round trip; not measured.

**An independent check** tried 2,263 such updates of six documents, in and out of transactions, while routers and
primaries were killed and a group was drained. All the values differed, and each document's rose.
