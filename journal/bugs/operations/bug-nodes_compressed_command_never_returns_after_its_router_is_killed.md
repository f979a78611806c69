# Node's compressed command never returns after its router is killed (open)

*2027-01-10 · operations · open*

**Found by** the independent check of clients, 2027-01-10.

**How it showed.** With `compressors=zlib`, 13 to 20 of 40 workers hang for good after ten kills.

**Cause.** It is the driver's alone. Version 7.8 writes to a socket that has closed while it compressed, and waits for it to drain.

**Fix.** None yet. Not offering compression to that version would prevent it, and was not tried.

**Test.** As an expected failure, [the script](../../../tests/bugs/operations/nodes_compressed_command_never_returns_after_its_router_is_killed.py).
