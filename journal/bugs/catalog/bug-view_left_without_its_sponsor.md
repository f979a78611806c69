# A view whose change lost its router needed the catalog for long

*2027-01-05 · catalog · fixed*

**How it showed.** A router died while it changed a view. If the old token had been dropped, every read of the view waited in the catalog's elections for up to half an hour. If the new definition had been
stored and its sponsor not told, a router's first read did, until the view was next changed.

**Cause.** Tokens were renewed twice an hour, and a sponsor that had never heard of its token was taken to hold it.

**Fix.** One router asks every sponsor each 30 s, and gives each its copy once (`renew_sponsors`). A token that has been dropped cannot be installed again, so a late copy does no harm.

**Test.** `a_view_soon_needs_no_catalog_wherever_its_change_lost_its_router`, in `router/copies.rs`. It fails without the fix.

**Cost.** One listing of the views, and one probe for each, every 30 s. Before, every router did that twice an hour. Not measured.

**Independent check.** By reading: a renewal that races a change, a copy that arrives after its token's drop or at a successor, and a vouched catalog. None gives a stale definition. A renewal that meets a change half way makes it start again.
