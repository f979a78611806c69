# A hashed index expired documents

*2027-01-09 · indexes · fixed*

Found by the independent check of definitions, 2027-01-09.

MongoDB accepts a lifetime on a hashed index, and expires nothing by it. So a migrated collection lost its old documents.

**Cause.** Expiry went by any index with a lifetime.

**Fix.** `expiring_indexes` alone says which do, and leaves hashed ones out. The option is still accepted and listed. It costs nothing.

**Test.** The first in `tests/test_unique_conversion.py`.
