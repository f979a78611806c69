// Parse Server: users, places, text search, relations, files and transactions.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { ParseServer } from "parse-server";

const http = createServer().listen(0, "127.0.0.1");
await once(http, "listening");
const serverURL = `http://127.0.0.1:${http.address().port}`;
const server = new ParseServer({ databaseURI: process.env.DATABASE_URI, appId: "freight", masterKey: "test", serverURL, allowClientClassCreation: true });
await server.start();
http.on("request", server.app);
const { Parse } = globalThis;

const user = await Parse.User.signUp("Ingrid", "secret", { email: "ingrid@example.com" });
await assert.rejects(Parse.User.signUp("INGRID", "other"), { code: Parse.Error.USERNAME_TAKEN });
assert.equal((await Parse.User.logIn("Ingrid", "secret")).id, user.id);

const depot = (name, note, ...at) => new Parse.Object("Depot", { name, note, at: new Parse.GeoPoint(...at) });
const depots = [depot("Oslo", "damaged crates", 59.9, 10.7), depot("Riga", "a crate", 56.9, 24.1), depot("Porto", "wine", 41.1, -8.6)];
await Parse.Object.saveAll(depots);
const query = () => new Parse.Query("Depot");
const names = async (found) => (await found.find()).map((it) => it.get("name"));
assert.deepEqual(await names(query().near("at", new Parse.GeoPoint(57, 24))), ["Riga", "Oslo", "Porto"]);
assert.deepEqual(await names(query().withinKilometers("at", new Parse.GeoPoint(60, 10), 100)), ["Oslo"]);
assert.deepEqual(await names(query().fullText("note", "crate").ascending("$score").select("$score", "name")), ["Riga", "Oslo"]);

const route = new Parse.Object("Route");
route.relation("stops").add(depots.slice(1));
await route.save();
assert.deepEqual(await names(route.relation("stops").query().ascending("name")), ["Porto", "Riga"]);

const bytes = Buffer.alloc(700_000, "manifest");
const file = await new Parse.File("manifest.txt", { base64: bytes.toString("base64") }).save({ useMasterKey: true });
assert.ok(bytes.equals(Buffer.from(await (await fetch(file.url())).arrayBuffer())));

async function inTransaction(...bodies) {
  const requests = bodies.map((body) => ({ method: "POST", path: "/classes/Depot", body }));
  const headers = { "X-Parse-Application-Id": "freight", "Content-Type": "application/json" };
  await fetch(`${serverURL}/batch`, { method: "POST", headers, body: JSON.stringify({ requests, transaction: true }) });
  return (await names(query())).length;
}
assert.equal(await inTransaction({ name: "Turku" }, { name: "Gdansk" }), 5);
assert.equal(await inTransaction({ name: "Bergen" }, { name: 7 }), 5);
process.exit(0);
