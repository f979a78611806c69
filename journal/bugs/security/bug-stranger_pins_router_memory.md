# A stranger pinned a router's memory

*2027-01-05 · security · fixed*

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
is shrunk when it empties (`a_stranger_may_queue_little`, in wire).

The worst that was found since is 87 KiB: three messages of 16 KiB (running, queued and unfinished) and TLS's own buffers. An unfinished handshake holds 69 KiB.

A second check staged those three messages on 2,000 connections, and measured 73 KiB each. Sent all at once, they cost 15 KiB. Only `connections_max` bounded the sum, at about 3 GiB for one address.

## The sum

A third check found that this still broke the promise, and bounded it in two ways.

- A stranger is charged for what it sends without waiting for an answer, unpacked, and for replies that it leaves unread. 4 KiB is free, which a driver's handshake fits.
  All the rest shares 32 MiB, whatever the addresses, and past that the oldest that are charged are closed (`server/src/router/burdens.rs`). Monitors and users never are.
- An address may have 8,192 strangers, and eight more for each of its connections that has logged in, so the drivers behind a load balancer earn their monitors' room.

8,600 TLS connections with three messages each took 614 MiB before, and 100 MiB now. As many as are let in took 114 MiB as idle monitors, and 146 MiB when each kept just inside its 4 KiB.

**Tests.** `test_strangers_that_hold_memory_are_closed_and_monitors_and_users_are_not` in `tests/test_limits.py`, and `an_address_has_a_ration_of_strangers_and_its_logins_add_to_it` (server).
Each failed without its half. The script's connections are now closed, so only `a_leftover_byte_does_not_keep_a_large_buffer` still covers the first fix.

**Cost.** Over 4,000 drivers at one address, of which hardly any has logged in to that router, need a higher `connections_max`. Before, that was 16,000.

A fourth check read these two for a way to close an honest client, and found none: nothing is charged without `auth` or after a login, and a charge goes with its connection. It flooded a router with
TLS strangers until the oldest were closed, beside drivers that kept logging in and monitors that polled twice a second. None of those failed.
