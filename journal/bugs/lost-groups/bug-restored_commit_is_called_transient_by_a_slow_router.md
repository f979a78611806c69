# A slow router calls a restored commit transient

*2027-01-09 · lost-groups · open*

**Found** by the independent check of the fixes to statuses, 2027-01-09. For about a second after `restore --lost-group` of the only group, a restored transaction that is sent again gets `TransientTransactionError`. No stock driver sends one again.

**Cause.** `make_old` bars its number in the groups, and a router that has not heard takes that refusal for the abort of a first run.

**No fix has been tried.** In a blind bucket, a router would have to read the old numbers afresh before it gave that label.
