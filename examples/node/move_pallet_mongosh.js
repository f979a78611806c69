// The pallet move, in the shell.
//
// Usage: npx mongosh URI move_pallet_mongosh.js

const session = db.getMongo().startSession();
const example = session.getDatabase("pallet_example");

example.dropDatabase();
for (const name of ["pallets", "stock", "invoices"]) {
  sh.shardCollection(`pallet_example.${name}`, { _id: "hashed" });
}
example.pallets.insertOne({ _id: "P-7", warehouse: "oslo", crates: 40 });
example.stock.insertMany([{ _id: "oslo", crates: 40 }, { _id: "riga", crates: 0 }]);
example.invoices.insertOne({ _id: "INV-1", cents: 0 });

function move() {
  // A transaction's ID is its session's ID and a number, which the shell keeps in the driver's session inside its own.
  // Joining its two parts, as a command does, keeps the driver from using it again if no command is sent.
  const number = (session._session.serverSession.txnNumber += session._session.txnNumberIncrement);
  session._session.txnNumberIncrement = 0;
  const pallet = example.pallets.findOneAndUpdate({ _id: "P-7" }, { $set: { warehouse: "riga" } });
  example.stock.updateOne({ _id: pallet.warehouse }, { $inc: { crates: -pallet.crates } });
  example.stock.updateOne({ _id: "riga" }, { $inc: { crates: pallet.crates } });
  example.invoices.updateOne({ _id: "INV-1" }, { $inc: { cents: 12_500 } });
  return { sessionId: session.id, transactionNumber: Long(number) };
}

const moved = session.withTransaction(move);
session.startTransaction();
const givenUp = move();
session.abortTransaction();

// Any router can answer, at any later time. Asking about a transaction that is still open aborts it.
for (const transactionId of [moved, givenUp]) {
  print("status:", db.adminCommand({ transactionStatus: 1, ...transactionId }).status);
}
example.stock.find().sort({ _id: 1 }).forEach(({ _id, crates }) => print(`${_id}: ${crates} crates`));
