# An import ignored an offset of whole hours

*2027-01-10 · backups · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** Under the layout `15:04:05-07`, a time at -07 was stored seven hours early.

**Cause.** Whatever a layout's table lacked was matched as text. So were `CET` and `+07:00`, and the `02` of `+02:00` was read as the day.

**Fix.** The tables have every form of offset and fraction, and any offset in a layout reads all forms of one. A layout is refused if it has a part twice or after a plus, or if what is left of it has a digit other than 0 or a zone's name other than UTC and GMT.

**Rejected.** Looking names up: `CST` and `IST` each mean several zones.

**Test.** Those of `crates/backup/src/exchange/dates.rs`.
