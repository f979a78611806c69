# Requests that name their replies

*2027-01-08 · routers · current*

**Problem.** Three things in the protocol were held together by convention.

- The router chose its next step by an abort's English text, in six places. Rewording "its disks are nearly full" would have made
  it retry a write that could never fit, and the compiler would have said nothing.
- Any request could have any reply, so each caller had an arm for the impossible. 86 lines called `unexpected_reply`.
- `Request` had 43 variants in one enum and one golden file, so any two changes to it conflicted.

**What we did.** No text that a client sees has changed, and nothing that is stored.

| Change | Gain by itself |
|---|---|
| A group's reason is an `AbortReason`, and the coordinator's an `Abort`. `Failure` gains `Closed` and `Replaced` | No step depends on a text. A refusal sends its reason in one byte |
| Each request is a type, and `Ask` names its reply's type | `call(group, Poll { .. }, ..).await?` is a `Vote`. `reply_to` is the one check of a reply's kind |
| Seven areas, each an enum in `protocol/src/request/` | A golden file and an arm of the shard's dispatch for each |

`Read` and `Write` are not nested, so their bytes are the same. Other requests that were not under `Transfer` take one more byte.
`Request` is 712 bytes in memory and `Reply` 320, as before. The pairing is generic, with no allocation or virtual call. We did not measure speed.

**Options that we weighed, and did not build.**

- *Pair by the reply's type*, with `TryFrom<Reply>`. Three replies are a `Timestamp`, and a caller could still ask for the wrong one.
- *A macro that also declares the requests.* It would be shorter, but `formats` reads declarations from the source. So `pairs!` writes only `impl`s.
- *Put the eight steps that left `Transfer` with the ledger's requests.* A primary names them as it names a move's steps when one holds it up,
  so they have their own area, `records`.

**What did not fit one type.** Four requests have two honest answers, and give an `Option`: `Claim`, `Decide`, `DecideWithout` and `HandOver`.
One tally takes prepares, polls and pre-commits together, so `VoteRequest` stands for any request whose reply is a `Vote`.

**A wrong guess.** We expected nearly every `unexpected_reply` to go. 49 lines still have it, because most of those never were about a reply's kind:
they guard what a reply holds, a catalog document, or the router's own state. Each wants a type or an assertion of its own.

**Still by convention.** The shard builds a `Reply` by hand, so a handler that gives the wrong kind is caught by a test, and not by the compiler.
A session keeps the reason for its abort as text, which is only ever shown.
