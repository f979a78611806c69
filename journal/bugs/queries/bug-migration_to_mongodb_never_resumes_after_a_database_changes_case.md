# A migration to MongoDB never resumed after a database changed case

*2027-01-09 · queries · fixed*

**Found by** the third independent check of the operator's tools, 2027-01-09.

**How it showed.** The source dropped `Shop` and made `shop`. Every later run ended with 13297.

**Cause.** The migration drops collections, and never a database, which may hold others' too. MongoDB keeps an emptied database's name.

**Fix.** When a creation meets that error, the database that it names is dropped if it has no collection or view. Dropping every database as it is emptied was rejected: it would race with other clients far more often.

**Cost.** A collection that another client makes in that database between the listing and the drop would go with it.

**Test.** The script, which `make test` keeps.
