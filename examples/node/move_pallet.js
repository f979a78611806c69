// Moves a pallet between warehouses in one transaction, then asks the cluster what became of that transaction.
//
// Usage: node move_pallet.js [URI]

import { Long, MongoClient } from "mongodb";

const client = new MongoClient(process.argv[2] ?? "mongodb://127.0.0.1:27017,127.0.0.1:27018/");
const [db, admin] = [client.db("pallet_example"), client.db("admin")];
const [pallets, stock, invoices] = ["pallets", "stock", "invoices"].map((name) => db.collection(name));

await db.dropDatabase();
for (const collection of [pallets, stock, invoices]) {
  await admin.command({ shardCollection: collection.namespace, key: { _id: "hashed" } });
}
await pallets.insertOne({ _id: "P-7", warehouse: "oslo", crates: 40 });
await stock.insertMany([{ _id: "oslo", crates: 40 }, { _id: "riga", crates: 0 }]);
await invoices.insertOne({ _id: "INV-1", cents: 0 });

// A transaction's ID is its session's ID and a number. The driver keeps the number in two parts until it sends a command.
// If it sent none, it would give the number to another transaction, so this joins them as a command does.
function idOf(session) {
  const number = (session.serverSession.txnNumber += session.txnNumberIncrement);
  session.txnNumberIncrement = 0;
  return { sessionId: session.id, transactionNumber: Long.fromNumber(number) };
}

async function move(session) {
  // An application that must learn the outcome after a crash saves the ID, before the commit is sent.
  const transactionId = idOf(session);
  const pallet = await pallets.findOneAndUpdate({ _id: "P-7" }, { $set: { warehouse: "riga" } }, { session });
  await stock.updateOne({ _id: pallet.warehouse }, { $inc: { crates: -pallet.crates } }, { session });
  await stock.updateOne({ _id: "riga" }, { $inc: { crates: pallet.crates } }, { session });
  await invoices.updateOne({ _id: "INV-1" }, { $inc: { cents: 12_500 } }, { session });
  return transactionId;
}

const session = client.startSession();
const moved = await session.withTransaction(move);
session.startTransaction();
const givenUp = await move(session);
await session.abortTransaction();
await session.endSession();

// Any router can answer, at any later time. Asking about a transaction that is still open aborts it.
for (const transactionId of [moved, givenUp]) {
  console.log("status:", (await admin.command({ transactionStatus: 1, ...transactionId })).status);
}
for await (const { _id, crates } of stock.find().sort({ _id: 1 })) {
  console.log(`${_id}: ${crates} crates`);
}
await client.close();
