# A request that never ended took a second worker

*2027-01-08 · limits · fixed*

**How it showed.** `test_a_request_is_named_also_when_another_thread_has_the_links[spin]` found two lines that named one spinning update.
With the logs kept, on a shared machine at a load of 80 to 120, it failed in 24 runs of 34. All 34 had both lines in the end, about a second
apart, and always in one member's log. So the first guess, that a successor had been given the request, was wrong. The runs that passed had
only read the logs before the second line came.

**Cause.** A router sends an unanswered request again after a second. The core ignores such a copy, but workers draft what the link thread
reads before the core sees it. So each copy took another worker, on a machine that other groups' members may share.

**Fix.** A worker does not draft a request that another is drafting. Nor does any draft while the node's own thread has missed its turns for
200 ms, since that may be on the first copy. A draft is only a head start, so going without one changes no answer.

**Rejected.** Naming each request only once would hide the second thread. A router that does not send a suspect again depends on the name
coming within a second, and a starved thread may not have had 200 ms of a processor by then.

**What is left.** By reading, a copy that comes through a relay goes straight to the node's own thread. A router first tries a relay after about
a second, which is when that thread stops to wait for the worker. It was not seen, and would hold up only the same primary.

**Tests.** `test_copies_of_a_request_that_never_ends_take_no_more_threads` puts the election off, so that it does not race with the second line.
After the fix the first test passed 34 runs of 34 under the same load, with one line each.

**Cost.** Two short locks for each drafted request, on workers only. Not measured.
