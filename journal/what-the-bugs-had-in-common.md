# What the bugs had in common

[The index](bugs/README.md) lists them by area.
