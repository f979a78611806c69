// The pallet move, with mongoose's models.
//
// Usage: node move_pallet_mongoose.js [URI]

import mongoose from "mongoose";

const uri = process.argv[2] ?? "mongodb://127.0.0.1:27017,127.0.0.1:27018/";
const { connection } = await mongoose.connect(uri, { dbName: "pallet_example" });
const admin = connection.db.admin();

await connection.dropDatabase();
for (const name of ["pallets", "stock", "invoices"]) {
  await admin.command({ shardCollection: `${connection.name}.${name}`, key: { _id: "hashed" } });
}
const model = (name, fields, collection) => mongoose.model(name, new mongoose.Schema({ _id: String, ...fields }), collection);
const Stock = model("Stock", { crates: { type: Number, min: 0 } }, "stock");
const Pallet = model("Pallet", { warehouse: { type: String, ref: "Stock", index: true }, crates: Number }, "pallets");
const Invoice = model("Invoice", { cents: { type: Number, default: 0 } }, "invoices");
await Promise.all([Stock, Pallet, Invoice].map((it) => it.init()));

await Pallet.create({ _id: "P-7", warehouse: "oslo", crates: 40 });
await Stock.insertMany([{ _id: "oslo", crates: 40 }, { _id: "riga", crates: 0 }]);
await Invoice.create({ _id: "INV-1" });

// A transaction's ID is its session's ID and a number. The driver keeps the number in two parts until it sends a command.
// If it sent none, it would give the number to another transaction, so this joins them as a command does.
function idOf(session) {
  const number = (session.serverSession.txnNumber += session.txnNumberIncrement);
  session.txnNumberIncrement = 0;
  return { sessionId: session.id, transactionNumber: mongoose.mongo.Long.fromNumber(number) };
}

async function move(session) {
  // An application that must learn the outcome after a crash saves the ID, before the commit is sent.
  const transactionId = idOf(session);
  const pallet = await Pallet.findById("P-7").populate("warehouse").session(session);
  await pallet.warehouse.$inc("crates", -pallet.crates).save();
  await Stock.updateOne({ _id: "riga" }, { $inc: { crates: pallet.crates } }, { session });
  await pallet.set("warehouse", "riga").save();
  await Invoice.updateOne({ _id: "INV-1" }, { $inc: { cents: 12_500 } }, { session });
  return transactionId;
}

const moved = await connection.transaction(move);
const session = await connection.startSession();
session.startTransaction();
const givenUp = await move(session);
await session.abortTransaction();
await session.endSession();

// Any router can answer, at any later time. Asking about a transaction that is still open aborts it.
for (const transactionId of [moved, givenUp]) {
  console.log("status:", (await admin.command({ transactionStatus: 1, ...transactionId })).status);
}
for (const { _id, crates } of await Stock.find().sort("_id")) {
  console.log(`${_id}: ${crates} crates`);
}
await mongoose.disconnect();
