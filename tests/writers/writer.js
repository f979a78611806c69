// Makes every kind of write, in turn, with Node's driver. See test_drivers_writes.py. Usage: writer.js URI WORKERS NAME
const { MongoClient } = require("mongodb");

const [uri, workers, name] = process.argv.slice(2);
const client = new MongoClient(uri);
const calls = client.db("freight").collection("calls");

function kinds(call) {
  const [document, filter, update] = [{ _id: `${call}+`, call, n: 1 }, { _id: call }, { $set: { call }, $inc: { n: 10 } }];
  const [upsert, namespace] = [true, calls.namespace];
  const both = [{ insertOne: { document } }, { updateOne: { filter, update, upsert } }];
  const clientBulk = (name) => client.bulkWrite([{ namespace, name: "insertOne", document }, { namespace, name, filter, update, upsert }]);
  return {
    insert: () => calls.insertOne(document),
    update: () => calls.updateOne(filter, update, { upsert }),
    findAndModify: () => calls.findOneAndUpdate(filter, update, { upsert }),
    updateMany: () => calls.updateMany(filter, update, { upsert }),
    bulk: () => calls.bulkWrite(both),
    clientBulk: () => clientBulk("updateOne"),
    clientBulkMany: () => clientBulk("updateMany"),
    transaction: () => client.withSession((session) => session.withTransaction(() => calls.bulkWrite(both, { session }))),
  };
}

async function work(worker) {
  for (let serial = worker; ; serial++) {
    const call = `${name}-${worker}-${serial}`;
    const [kind, write] = Object.entries(kinds(call))[serial % 8];
    console.log(call, kind, await write().then(() => "ok", (error) => String(error).replaceAll("\n", " ")));
    await new Promise((wake) => setTimeout(wake, 50));
  }
}

client.connect().then(() => Array.from({ length: Number(workers) }, (_, worker) => work(worker)));
