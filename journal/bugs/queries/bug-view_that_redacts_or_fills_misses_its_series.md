# A view that redacted or filled missed its series

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fix to views of time series, 2027-01-09. No release had it.

**How it showed.** A filter on the `metaField` found nothing through a view with `$redact`, a `$fill` of another field, or a nested `$project`.

**Cause.** The list of stages that leave that field as it is lacked those.

**Fix.** It has them, and `$geoNear`. No cost.

**Test.** The script.
