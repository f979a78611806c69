# One word for one meaning, and commands off `Operation`

*2027-01-10 · operations · current*

A design review found words with several meanings. *Backup* was both a member that is not primary and a copy of the data, often in one file.
*Witness* had four senses, and three files were called `turns.rs`. It also found that `Operation`, one client's command, had methods in 66 files.

## The names

[The table of words](../words.md) gives each old word and its new one. A script made the change, from a list of the files in which *backup* means a member and of the
lines there in which it does not. No rule by phrase would do: "a backup's page" is a member's in one file, and a copy's in the next.

| Left as it was | Why |
|---|---|
| `BackupPage`, `BackupRead`, `may_use_backups`, `backups_zones`, `Vintage`, `Stall::Stranded` | `waybill-formats` knows a released type by its names. To it a rename is a changed format, and we did not want to loosen that check for the sake of a word |
| The state `backup` in `status` and its JSON; the metrics `waybill_backup_pages_total` and `waybill_backup_fallbacks_total` | Users' programs read them |
| `worker`, for a router's handle | The review proposed `router`. But `Router` is the process, and a handle belongs to one `Worker`, so that would have made a new ambiguity, on 1,900 lines |
| *Witness*, for a router that has registered | It is a stored field, and the manual's word. The other three senses were renamed |

Messages and log lines now say *secondary*.

## The commands

`ddl`, `reshape`, `access` and `admin` each have a type that borrows the operation, such as `DdlCommand`. A `Deref` to `Operation` would have left their bodies
as they were, but would also have hidden which calls reach the operation, so there is none. The layers test used to search for calls of later folders' methods by name.
Such a call now needs an import, which the test of the folders' order already sees.

## Duplicates

A search for six or more like lines found 537 pairs in 1,516 files. Most of those that we read were tables, tests' scenes, or the lists of parameters by which a primary's
functions say what they may change. The defaults of a `Read` were written five times and those of a `Page` four, and each is now written once.

## The check

The simulator's traces of 48 seeds, from 24 families, had the same hashes before and after.
