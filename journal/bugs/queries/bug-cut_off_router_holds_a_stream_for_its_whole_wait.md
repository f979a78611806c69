# A cut-off router held a stream for its whole wait

*2027-01-09 · queries · fixed*

Found by the second independent check of clients, 2027-01-09.

A `getMore` that could wait 20 s stayed that long on a router that reached no group, because the router asked whether it was cut off only once the wait had ended. The wait now ends when the router finds that it is.

**Test.** The long wait in `tests/test_cut_off_streams.py`.
