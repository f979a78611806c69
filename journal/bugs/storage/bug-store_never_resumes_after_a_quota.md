# A store never resumed after a quota

*2027-01-05 · storage · fixed*

**How it showed.** A quota was reached for a few seconds, and raised. The group refused writes until its nodes were restarted, and each said that it waited for space.

**The cause.** Waybill took `EDQUOT` for a full disk, which passes. RocksDB took it for a fatal error, and resumes only after `ENOSPC`.

**The fix.** RocksDB's files go through `crates/rocks/src/quota.cc`, which reports the one as the other, so both take the same path. And should RocksDB ever call
a lack of space fatal, the node now stops and says so, where it would have waited for ever (`background.rs`). A primary whose store alone is full
[now hands over](bug-primary_with_a_stuck_store_keeps_the_lead.md).

**Test.** `a_store_resumes_after_a_quota_as_after_a_full_disk`. The quota is staged, there and in the script; no real one was tried, nor NFS.

**The cost.** None that was seen. The reserve is measured with `statvfs`, which knows nothing of a user's or group's quota, so under those reads stop along with writes.

## Independent check

The script passes, and the wrapper changes only the kind of an error that would have been returned anyway. No real quota was tried here either.
