# A stranger pinned a router's memory

**How it showed.** Each connection that sent a refused message, and one more byte, cost a router up to 256 KiB.

**Cause.** The message passed through the connection's own buffer, which was given back only when it was empty.

**Fix.** A buffer that is less than a third full is replaced by one that fits, in both directions. So what a connection takes is within
three times what the allowance counts.

**Test.** `a_leftover_byte_does_not_keep_a_large_buffer` (server).

**Cost.** One more copy of what is left in a buffer, when it shrinks. TLS itself may still hold up to 64 KiB of an unfinished
handshake, until `client_timeout_s`.
