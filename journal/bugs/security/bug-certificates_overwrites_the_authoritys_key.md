# `waybill certificates` overwrote the authority's key

*2027-01-09 · security · fixed*

**Found by** the independent check of tools, 2027-01-09.

**How it showed.** An operator moved `ca.pem` to where the drivers were, and later added a machine. The command made a new authority over the only `ca.key`, and exited 0.

**Cause.** `SecretsDir::create` took a missing `ca.pem` to mean that there was no authority.

**Fix.** A key is made only if nothing has its name, not even a link to a disk that is not mounted. A missing `ca.pem` is signed again with the old key and name, so each copy accepts what the other does.
Refusing was the other choice, but a first run that dies between the two files must be able to go on.

Two siblings went with it. A missing `operator.password` was made anew and copied over the machine's, and is now an error. Two commands at once could each make a key, and now take turns. It costs nothing.

**Test.** `test_a_missing_file_never_costs_the_authority_or_the_password` in `tests/test_tls.py`.
