# A conflict in S3 left an archive without a base

*2027-01-09 · backups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** S3 answered the upload of a base's list with 409 for a few seconds. The archiver said `Following`, and nothing could be restored.

**Cause.** The library reports a lasting 409 as "already exists". Finding no such object, `Store::create` said that another had the name, which the base took for success.

**Fix.** With no object there, it uploads again, and fails after five tries. It costs nothing.

**Test.** The bug's script, which `make test` runs. Its stand-in for S3 has learned `HEAD`, which the archiver now uses. It passed already once [the archiver looked for what it claims](bug-archiver_reports_health_for_an_archive_that_no_restore_opens.md), so no test needs this fix alone.
