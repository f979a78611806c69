# A view's reader missed the series that its owner found

*2027-01-09 · queries · fixed*

**Found by** the independent check of clients, 2027-01-09. No release had it.

**How it showed.** A `find` by the `metaField`, in the writer's own order of names, matched on a view for its owner and not for its reader. On a view with a limit or a window it matched for nobody.

**Cause.** A filter was sorted only if it reached the collection's scan. A reader's filter is kept behind the view's stages on purpose, and no filter passes a limit.

**Fix.** A view's first filter is sorted before it is joined to the view's stages, if none of those can give the field another value. As with a collation, the router goes by its cached route, and starts again if the read shows that to be wrong.

**What it leaves.** After a `$group`, a `$unionWith` or a stage that computes the field, nothing says that a value is sorted. The names must then be given in order, as in MongoDB, and the manual says so.

**Cost.** A look at the cached route for each read of a view.

**Test.** `test_a_views_filter_is_sorted_unless_the_view_computes_the_meta_field`.
