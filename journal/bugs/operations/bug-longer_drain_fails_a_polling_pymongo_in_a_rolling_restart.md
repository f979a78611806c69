# A longer drain fails a polling PyMongo in a rolling restart

*2027-01-09 · operations · fixed*

**Found by** the independent check of the fixes to drains, 2027-01-09. 0.3.0 passes its script.

**How it showed.** In a rolling restart of two routers, a PyMongo that polls went on choosing the second, and got error 91. At random phases 13 of 45 clients did, against 2 of 45 before d553f02b.

**Cause.** A driver that streams now holds a drain for 13 s. One that polls then times the first router slowly twice, and still averages 145 ms for it when the second drains, whose one slow timing makes 100 ms.

**Why that change stays.** It cured four bugs of drivers with their default settings, and polling is a default only on the likes of AWS Lambda. Four changes to this steering have each traded one driver's case for another's, so a fifth was not made with no time to check it.

**Left to try.** Delay a connection's later slow `hello`s by only 100 ms, which keeps its average there.

**The fix** came later, and has [its own page](../../decisions/drivers-through-cuts-and-restarts.md).

**Tests.** The script, and `frontend.rs` (wire).
