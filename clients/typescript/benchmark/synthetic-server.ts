// Serves binary pages with the certificates of a large federation, and writes its genesis file:
// node dist/benchmark/synthetic-server.js GENESIS_FILE PORT SERVER_COUNT ENTRY_COUNT

import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { SyntheticLog } from "../test/synthetic-log.js";

const genesisPath = process.argv[2];
const [port, serverCount, entryCount] = process.argv.slice(3).map(Number);
if (!genesisPath || !port || !serverCount || !entryCount) {
  throw new Error("expected the arguments GENESIS_FILE PORT SERVER_COUNT ENTRY_COUNT");
}
const log = new SyntheticLog(serverCount, entryCount);
createServer((request, response) => log.servePage(request, response)).listen(port, "127.0.0.1", () => {
  writeFileSync(genesisPath, JSON.stringify(log.federation.genesis));
});
