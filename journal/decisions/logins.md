# Logins, signed times, and whose a session is

*2027-01-04 · security · current*

[Security](../../docs/operate/security.md) says what holds. This page says why it is built that way. The options that lost here were
reasoned about and not built; [what it all costs](tls.md) was measured.

**Privileges are a table apart from the commands' own, and a missing row denies.** The check runs on the command as it
came, before its handler, so a handler cannot forget it. The danger in that is reading a command differently from its
handler. A repeated field must therefore pass each time, and a pipeline's namespaces come from the function that its
stages use. A first version walked the stages itself; it was dropped, since a new stage would have gone unchecked.

**A session's ID is hashed with its user's name.** MongoDB stores a digest of the user beside each session. Here that
would have widened every ID in the log and needed a check wherever one is looked up, in routers and in groups. With a
keyed hash at the door, groups know nothing of users. The key is secret because recovery tokens show hashed IDs. The
price was that `transactionStatus` called another user's ID `aborted`, [until that was mended](../bugs/security/bug-status_says_aborted_to_another_user.md).

**Routers poll for changes to users, four times a second.** A lease would make a change certain by the time that it is
acknowledged, but a router would then have to refuse every command while the catalog elects, and other groups are
promised to keep serving. So the last answer stands, and the command that makes a change waits three polls.

**Every time is signed exactly, with SipHash.** Before, a router believed any time less than a year ahead, and one
message moved the cluster's clock for good: `test_a_forged_time_does_not_move_the_clock` fails on that build. MongoDB
signs a range of times with HMAC and caches the signature. Our times count nanoseconds, so a range wide enough to cache
would let a client step to its end, be given the next, and run the clock fast. SipHash is cheap enough to need no cache,
so it is on without `auth` too. A signature is checked only when its time is ahead of the router's, which is rare.

`afterClusterTime` has no signature, and a program may pass it between clients without `$clusterTime`. Refusing that
would break on a millisecond of skew, so the router waits for the time to come, which moves nothing. The chaos drill,
with routers' and primaries' clocks skewed, made 70,985 operations through this with no violation.

**Recovery tokens are signed too.** A token lets one group's refusal stand for all. Edited to name a group that had no
part in the transaction, it would have had a commit called aborted.

**The cluster's tools have a user of their own.** `cluster up` must be able to restart a cluster after `admin`'s password
has been changed, and must not keep that password in a file. So it has a random one, beside the certificates.
