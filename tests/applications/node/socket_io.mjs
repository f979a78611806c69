// Two Socket.IO servers that share a collection, which is capped or has a TTL index, as the adapter's manual offers.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { createAdapter } from "@socket.io/mongo-adapter";
import { MongoClient } from "mongodb";
import { Server } from "socket.io";
import { io as connect } from "socket.io-client";

const isCapped = process.argv[2] === "capped";
const database = () => new MongoClient(process.env.DATABASE_URI).db();
if (isCapped) {
  await database().createCollection("events", { capped: true, size: 1e6 });
} else {
  await database().collection("events").createIndex({ createdAt: 1 }, { expireAfterSeconds: 3600, background: true });
}

async function start() {
  const http = createServer().listen(0, "127.0.0.1");
  await once(http, "listening");
  const server = new Server(http, { adapter: createAdapter(database().collection("events"), { addCreatedAtField: !isCapped }) });
  const client = connect(`http://127.0.0.1:${http.address().port}`);
  client.on("who", (answer) => answer(client.id));
  await once(client, "connect");
  return { server, client };
}
const [one, other] = [await start(), await start()];
const ids = [one.client.id, other.client.id].sort();
while ((await one.server.of("/").adapter.serverCount()) < 2) await sleep(50);

const [sent, heard] = [[...Array(200).keys()], []];
other.client.on("scan", (number) => heard.push(number));
sent.forEach((number) => one.server.emit("scan", number));
while (heard.length < sent.length) await sleep(50);
assert.deepEqual(heard.sort((a, b) => a - b), sent);
assert.deepEqual((await one.server.timeout(30_000).emitWithAck("who")).sort(), ids);
assert.deepEqual((await other.server.fetchSockets()).map((it) => it.id).sort(), ids);
process.exit(0);
