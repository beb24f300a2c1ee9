// Measures signing and submission: node dist/benchmark/submit.js GENESIS_FILE URL EVENT_COUNT [bulk]

import { readFileSync } from "node:fs";
import { Account, Client, Federation } from "../src/index.js";

const [genesisPath, url, countText, mode] = process.argv.slice(2);
const eventCount = Number(countText);
if (!genesisPath || !url || !(eventCount >= 1)) throw new Error("expected the arguments GENESIS_FILE URL EVENT_COUNT [bulk]");

const client = new Client(new Federation(JSON.parse(readFileSync(genesisPath, "utf8"))), [url]);
const accounts = Array.from({ length: 100 }, () => new Account());
const startTime = performance.now();
const events = await Promise.all(Array.from({ length: eventCount }, (_, index) => client.signEvent(accounts[index % accounts.length]!, { kind: "vote", body: "x".repeat(40) })));
const signedTime = performance.now();
const results = await (mode === "bulk" ? client.submitEvents(events) : Promise.all(events.map((event) => client.submitEvent(event))));
const savedCount = results.filter(({ outcome }) => outcome === "saved").length;
const result = {
  saved_count: savedCount,
  signed_per_second: Math.round((1e3 * eventCount) / (signedTime - startTime)),
  saved_per_second: Math.round((1e3 * savedCount) / (performance.now() - signedTime)),
};
console.log(JSON.stringify(result));
