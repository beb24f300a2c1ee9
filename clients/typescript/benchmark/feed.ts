// Measures the verified feed: node dist/benchmark/feed.js GENESIS_FILE URL ENTRY_COUNT

import { readFileSync } from "node:fs";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { Client, Federation } from "../src/index.js";

const [genesisPath, url, countText] = process.argv.slice(2);
const entryCount = Number(countText);
if (!genesisPath || !url || !(entryCount >= 1)) throw new Error("expected the arguments GENESIS_FILE URL ENTRY_COUNT");

const client = new Client(new Federation(JSON.parse(readFileSync(genesisPath, "utf8"))), [url]);
const delays = monitorEventLoopDelay({ resolution: 1 });
delays.enable();
const [startTime, initialCpuUsage] = [performance.now(), process.cpuUsage()];
for await (const { position } of client.followFeed(1, { onError: console.error })) {
  if (position >= entryCount) break;
}
const { user, system } = process.cpuUsage(initialCpuUsage);
const result = {
  entries_per_second: Math.round((1e3 * entryCount) / (performance.now() - startTime)),
  entries_per_cpu_second: Math.round((1e6 * entryCount) / (user + system)),
  event_loop_delay_ms: { p99: Math.round(delays.percentile(99) / 1e6), max: Math.round(delays.max / 1e6) },
};
console.log(JSON.stringify(result));
