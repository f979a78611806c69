# Custom roles lie among the users, and are granted by id

*2027-01-08 · security · current*

**The problem.** The weakest role that could write, `readWrite`, could also drop an audit log. Actions were coarse, one for each set that the built-in roles tell apart, and every right covered a whole database.

**Actions.** Mapping MongoDB's names onto the coarse actions was the short way, and is wrong: `insert` would have allowed `remove`, and `serverStatus` the console. So every action on data or users has its own variant.
Commands on the cluster keep their coarse action for built-in roles, and also accept MongoDB's action for that one command.

**Dropping a role.** MongoDB takes the role from each user and each role, and then deletes it. A router that dies half way would leave grants that a later role of the same name brings back to life.
Here a grant names the role's random id, so the drop is one write, and grants that name nothing are left out when they are read.

**Where they are kept.** A collection of their own would need a second read. A user who lost a role between the two reads could then be shown with a privilege that the role gained afterwards.
So roles lie in the users' collection, under keys that no user can have, and the read is widened until it covers every database whose roles it meets. A refresh starts from the databases that it met last time, so it stays one read.
The price is that a user's name with a null in it spells a role's key, so `dropUser` must pass such names over. The first draft did not.

**Views.** MongoDB asks the maker of a view for the right to read its source only if they can read that view. A user who can read `outer`, and can change or replace the `inner` beneath it, then reads anything.
Walking the views above would race with changes to them. The rule here needs no state: whoever can read anything in the database must be able to read the source. Renames follow it too. No built-in role notices.

**Not measured.** A check is linear in a user's custom privileges, and a user with only built-in roles does what it did before, once more for each write.
