# A stranger pinned a router's memory

**How it showed.** Each connection that sent a refused message, and one more byte, cost a router up to 256 KiB.

**Cause.** The message passed through the connection's own buffer, which was given back only when it was empty.

**Fix.** A buffer that is less than a third full is replaced by one that fits, in both directions. So what a connection takes is within
three times what the allowance counts.

**Test.** `a_leftover_byte_does_not_keep_a_large_buffer` (server).

**Cost.** One more copy of what is left in a buffer, when it shrinks. TLS itself may still hold up to 64 KiB of an unfinished
handshake, until `client_timeout_s`.

## Independent check

The script passes, at 43 KiB a connection with TLS. But frames that wait their turn are counted by no allowance. Behind a `hello` that waits, a
stranger kept 129 KiB a connection, and 600 tiny frames left a queue of 40 KiB for good. Now a stranger may queue 32 frames and 16 KiB in all, and a queue
is shrunk when it empties (`a_stranger_may_queue_little`, in wire). That mend awaits a check of its own.

The worst that was found since is 87 KiB: three messages of 16 KiB (running, queued and unfinished) and TLS's own buffers. An unfinished handshake holds 69 KiB.
Only the limits on connections bound the sum of those.

A second check staged those three messages on 2,000 connections, and measured 73 KiB each. Sent all at once, they cost 15 KiB. Nothing of it grows with time or with what else is sent,
so `connections_max` bounds it, and [the limits](../docs/security.md#limits) now give the figure.
