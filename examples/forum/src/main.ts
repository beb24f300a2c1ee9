// The forum's process: one replica of the log, and a web server that only reads it.

import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { serve } from "@hono/node-server";
import { Client, Federation } from "rampart-client";
import { followLog, openDatabase, refreshBodies } from "./replica.js";
import { createApp } from "./routes.js";

const { values: options, positionals: serverUrls } = parseArgs({
  options: { genesis: { type: "string" }, database: { type: "string" }, port: { type: "string", default: "8080" }, "refresh-seconds": { type: "string", default: "60" } },
  allowPositionals: true,
});
const refreshSeconds = Number(options["refresh-seconds"]);
if (!(refreshSeconds > 0 && refreshSeconds <= 1e6) || !options.genesis || !options.database || serverUrls.length === 0) {
  console.error("Usage: main.js --genesis FILE --database FILE [--port PORT] [--refresh-seconds SECONDS] SERVER_URL...");
  process.exit(2);
}

// The genesis file is all that the forum trusts.
const federation = new Federation(readFileSync(options.genesis, "utf8"));
const client = new Client(federation, serverUrls);
const database = openDatabase(options.database);

const app = createApp(database, federation, serverUrls);
serve({ fetch: app.fetch, hostname: "127.0.0.1", port: Number(options.port) }, ({ port }) => console.log(`The forum is at http://127.0.0.1:${port}/`));
await Promise.all([followLog(client, database), refreshBodies(client, serverUrls, database, refreshSeconds * 1000)]);
