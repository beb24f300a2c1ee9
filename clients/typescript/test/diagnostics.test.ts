// What errors say and omit, and requests through a proxy.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { inspect, promisify } from "node:util";
import { Account, Client, Federation, verifyReceipt } from "../src/index.js";
import { log, readFeedUntil, sendJson, serveLog, startServers } from "./mock-servers.js";
import { PACKAGE_DIRECTORY, REPOSITORY_DIRECTORY, startHttpServer, TEST_OPTIONS } from "./support.js";
import { SyntheticLog } from "./synthetic-log.js";

const inspectFully = (value: unknown) => inspect(value, { depth: Infinity, showHidden: true });

test("credentials reach the server, and no error, callback or inspection", TEST_OPTIONS, async (context) => {
  const authorizations = new Set();
  const url = await startHttpServer(context, (request, response) => {
    authorizations.add(request.headers.authorization);
    sendJson(response, request.url === "/v1/status" ? 200 : 404, { code: "not_found" });
  });
  const client = new Client(log.federation, [url.replace("//", "//reader:hunter2%2F@")]);
  const values = [client, await client.signEvent(new Account(), { kind: "vote" }).catch((error: unknown) => error)];
  const controller = new AbortController();
  await client.followFeed(1, { signal: controller.signal, onError: (...details) => values.push(details) && controller.abort() }).next();
  assert.deepEqual([...authorizations], [`Basic ${btoa("reader:hunter2/")}`]);
  assert.doesNotMatch(inspectFully(values), /hunter2|Basic/);
  for (const prefix of ["a:hunter2", "ftp://a:hunter2", "http://a:hunter2#", "http://a:hunter2/", "http://a:1/hunter2", "http://a:1\\hunter2"]) {
    assert.throws(() => new Client(log.federation, [`${prefix}@127.0.0.1`]), (error) => !inspectFully(error).includes("hunter2"));
  }
});

test("signing, submissions and feeds wait for the Retry-After of a proxy's 429, and name the client", TEST_OPTIONS, async (context) => {
  const requestTimes: number[] = [];
  const userAgents = new Set();
  const url = await startHttpServer(context, (request, response) => {
    userAgents.add(request.headers["user-agent"]);
    if (requestTimes.push(performance.now()) > 1 && request.method === "GET") serveLog(request, response);
    else response.writeHead(429, { "Retry-After": 1 }).end("<h1>Too Many Requests</h1>");
  });
  const assertDelay = () => {
    const [firstTime = 0, secondTime = 0] = requestTimes.splice(0);
    assert.ok(secondTime - firstTime > 990, `the delay is ${secondTime - firstTime} ms`);
  };
  const client = new Client(log.federation, [url]);
  const event = await client.signEvent(new Account(), { kind: "vote" });
  assertDelay();
  await readFeedUntil(client, 1, { lastPosition: 1, onError: () => undefined });
  assertDelay();
  assert.match(inspect(await client.submitEvent(event, { timeoutMs: 3900 })), /outcome: 'refused'.*overloaded/s);
  assertDelay();
  assert.deepEqual([...userAgents], ["rampart-client-typescript"]);
});

test("a feed warns once about servers without a quorum", TEST_OPTIONS, async (context) => {
  const warn = context.mock.method(console, "warn", () => undefined);
  const controller = new AbortController();
  let requestCount = 0;
  const url = await startHttpServer(context, (_, response) => {
    if (++requestCount === 4) controller.abort();
    response.setHeader("Rampart-State", "no_quorum").end(log.buildPage(3001, 0));
  });
  await new Client(log.federation, [url]).followFeed(3001, { signal: controller.signal }).next();
  assert.equal(warn.mock.callCount(), 1);
  assert.match(String(warn.mock.calls[0]!.arguments), /no_quorum/);
});

test("a wrong genesis ends a feed, and one server of another federation does not", TEST_OPTIONS, async (context) => {
  const otherLog = new SyntheticLog(4, 3);
  const urls = await startServers(context, [(request, response) => otherLog.servePage(request, response), serveLog]);
  for (const position of [1, 9]) await assert.rejects(new Client(log.federation, urls.slice(0, 1)).followFeed(position).next(), /another federation/);
  await readFeedUntil(new Client(log.federation, urls), 1);
});

test("verification takes a saved reply, and names one without a receipt", async () => {
  const readVectors = async (name: string): Promise<unknown> => JSON.parse(await readFile(join(REPOSITORY_DIRECTORY, "docs/vectors", name), "utf8"));
  const federation = new Federation(await readVectors("genesis.json"));
  const label = { committed_position: 1, day: 0, state: "current" };
  for (const receipt of ((await readVectors("entries.json")) as { receipts: unknown[] }).receipts) {
    assert.deepEqual(verifyReceipt(federation, { ...label, receipt }), receipt);
  }
  const failure = { ...label, code: "not_found", message: "absent" };
  assert.throws(() => verifyReceipt(federation, { ...label, id: "00" }), /pending/);
  assert.throws(() => verifyReceipt(federation, failure), /not_found: absent/);
  assert.throws(() => new Federation(failure), /not_found: absent/);
});

test("the declaration files have exact types, and kind narrows an entry", TEST_OPTIONS, async () => {
  const consumer = `
    import type { Client, Entry, Genesis, Receipt } from "rampart-client";
    type HasAny<T> = 0 extends 1 & T ? true : T extends (infer Item)[] ? HasAny<Item> : T extends object ? { [Name in keyof T]-?: HasAny<T[Name]> }[keyof T] : never;
    export const isExact: [HasAny<Receipt | Genesis | Awaited<ReturnType<Client["signEvent"]>>>] extends [never] ? true : false = true;
    export const readContent = (entry: Entry): string | null => (entry.kind === "day_end" ? entry.day_end.coin : entry.event.body);`;
  await writeFile(join(PACKAGE_DIRECTORY, "dist/consumer.ts"), consumer);
  const compilation = promisify(execFile)("npx", "tsc --ignoreConfig --strict --noEmit --module nodenext dist/consumer.ts".split(" "), { cwd: PACKAGE_DIRECTORY });
  await compilation.catch((error: unknown) => assert.fail(inspect(error)));
});
