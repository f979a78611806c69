# A large update with images deposed a primary of five

*2027-01-09 · limits · fixed*

**Found by** the independent check of overload, 2027-01-09. One `findAndModify` logged 80 MB, which was then copied for four backups in one turn.
[The script](../../../tests/bugs/limits/large_update_with_images_deposes_a_primary_of_five.py) shows it.

The causes, the fix and the tests are those of [the large transaction](bug-large_transaction_deposes_its_primary.md).
