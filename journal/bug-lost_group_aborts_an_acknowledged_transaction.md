# Accepting one group's loss aborts an acknowledged transaction in another (open)

**How it shows.** A commit across two groups is acknowledged. Its router dies before the first group has stored the decision, and the second loses all three
disks. Once that loss is accepted, the transaction is aborted in the first group too, which lost nothing. It showed in 7 of 7 runs, one of them at 8d0580a.

**Cause.** The votes are the only record of the decision. The successor has none of its predecessor's, and so refuses when it is polled.

**No fix has been tried yet.** A participant that has been told the commit time could store that, or a ballot that names a lost group could wait for an operator's ruling.

**Test.** The script, which is expected to fail.
