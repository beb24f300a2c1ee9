// Slow and failing DNS lookups. A mock replaces the resolver, and resolves names only to the loopback address.

import assert from "node:assert/strict";
import dns, { type LookupAddress } from "node:dns";
import { once } from "node:events";
import http from "node:http";
import { connect, getDefaultAutoSelectFamilyAttemptTimeout, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import { sendRequest } from "../src/http.js";
import { Account, Client } from "../src/index.js";
import { lookUpHost } from "../src/lookup.js";
import { startHttpServer, TEST_OPTIONS } from "./support.js";
import { SyntheticLog } from "./synthetic-log.js";

const log = new SyntheticLog(7, 1);
const signVote = (client: Client) => client.signEvent(new Account(), { kind: "vote" });
const blockLookup = () => new Promise(() => undefined);

/** Runs two lookups at a time, as Node.js does. Each awaits `onLookup`, and fails with its error. Returns the requested names. */
function installResolver(context: TestContext, onLookup: (hostname: string) => unknown): string[] {
  const hostnames: string[] = [];
  const waiters: (() => void)[] = [];
  let lookupCount = 0;
  context.mock.method(dns, "lookup", async (hostname: string, _: unknown, callback: (error: unknown, addresses: LookupAddress[]) => void) => {
    hostnames.push(hostname);
    if (++lookupCount > 2) await new Promise<void>((resolve) => waiters.push(resolve));
    const error = await Promise.resolve(hostname).then(onLookup).then(() => null, (cause: unknown) => cause);
    lookupCount--;
    waiters.shift()?.();
    callback(error, [{ address: "127.0.0.1", family: 4 }]);
  });
  return hostnames;
}

/** Returns a client with one URL for each of `names`. Every request needs a new connection. */
async function createClient(context: TestContext, names: string[]): Promise<Client> {
  const headers = { "Rampart-State": "current", Connection: "close" };
  const url = await startHttpServer(context, (_, response) => response.writeHead(200, headers).end(log.buildCheckpointReply()));
  return new Client(log.federation, names.map((name) => url.replace("127.0.0.1", `${name}.test`)));
}

test("names whose lookups fill the resolver's threads do not block names that have resolved before", TEST_OPTIONS, async (context) => {
  const client = await createClient(context, ["a", "b", "c", "blocked-a", "blocked-b"]);
  const hostnames = installResolver(context, (hostname) => hostname.startsWith("blocked") && blockLookup());
  for (let callCount = 0; callCount < 3; callCount++) await signVote(client);
  assert.deepEqual(hostnames.filter((hostname) => hostname.startsWith("blocked")), ["blocked-a.test", "blocked-b.test"]);
});

test("a lookup does not count toward the reply timeout", TEST_OPTIONS, async (context) => {
  const url = await startHttpServer(context, (_, response) => response.end());
  installResolver(context, () => sleep(6000));
  await assert.doesNotReject(sendRequest(url.replace("127.0.0.1", "slow.test"), { signal: context.signal, replyTimeoutMs: 5000 }));
});

test("a name that no longer exists loses its last addresses", TEST_OPTIONS, async (context) => {
  let lookupCount = 0;
  installResolver(context, async () => {
    if (++lookupCount === 3) await sleep(500);
    if (lookupCount > 1) throw Object.assign(new Error("no such name"), { code: "ENOTFOUND" });
  });
  for (const expectedCode of [undefined, "ENOTFOUND", "ENOTFOUND"]) {
    assert.equal((await lookUpHost("removed.test", { all: true }))[0]?.code, expectedCode);
  }
});

test("names whose lookups fill the resolver's threads do not block the first lookup of others", TEST_OPTIONS, async (context) => {
  const client = await createClient(context, ["blocked-c", "blocked-d", "d", "e", "f"]);
  installResolver(context, (hostname) => hostname.startsWith("blocked") && blockLookup());
  const isSigned = await signVote(client).then(() => true, () => false);
  assert.throws(() => assert.ok(isSigned, "known issue client6-01: a first lookup waits for a thread"), /known issue client6-01/);
});

/** Resolves every name to `addresses`, and makes the first handshake exceed the default timeout of Node.js. */
function installAttemptTimeout(context: TestContext, addresses: string[]) {
  return context.mock.method(dns, "lookup", (_hostname: string, _options: unknown, callback: (error: null, addresses: LookupAddress[]) => void) => {
    setImmediate(() => callback(null, addresses.map((address) => ({ address, family: 4 }))));
    // After a blocked event loop, the timer of the connection attempt runs before its completion.
    setImmediate(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, getDefaultAutoSelectFamilyAttemptTimeout() + 50));
  });
}

test("a handshake of over 250 ms succeeds although the name's next address fails", TEST_OPTIONS, async (context) => {
  const url = await startHttpServer(context, (_, response) => response.setHeader("Connection", "close").end());
  const { mock } = installAttemptTimeout(context, ["127.0.0.1", "127.0.0.2"]);
  // Only the first request needs a second connection.
  for (const maxLookupCount of [2, 3]) {
    await sendRequest(url.replace("127.0.0.1", "distant.test"), { signal: context.signal, replyTimeoutMs: TEST_OPTIONS.timeout });
    assert.ok(mock.callCount() <= maxLookupCount, `${mock.callCount()} lookups`);
  }
});

/** Makes `host` drop the handshakes for `port`: its listener does not accept, and has a full queue. Returns a function that lets it serve requests. */
async function dropHandshakes(context: TestContext, host: string, port: number): Promise<() => void> {
  const script = `const { parentPort, workerData } = require("node:worker_threads");
    require("node:http").createServer((_, response) => response.end()).listen(workerData, () => (parentPort.postMessage(0), Atomics.wait(workerData.flag, 0, 0)));`;
  const flag = new Int32Array(new SharedArrayBuffer(4));
  const worker = new Worker(script, { eval: true, workerData: { host, port, backlog: 1, flag } });
  await once(worker, "message");
  const sockets = [0, 1].map(() => connect(port, host).on("error", () => undefined));
  context.after(() => (sockets.forEach((socket) => socket.destroy()), worker.terminate()));
  await Promise.all(sockets.map((socket) => once(socket, "connect")));
  return () => void (Atomics.store(flag, 0, 1), Atomics.notify(flag, 0));
}

test("a handshake of over 250 ms succeeds although the name's next address drops packets", TEST_OPTIONS, async (context) => {
  const url = await startHttpServer(context, (_, response) => response.end());
  await dropHandshakes(context, "127.0.0.2", Number(new URL(url).port));
  installAttemptTimeout(context, ["127.0.0.1", "127.0.0.2"]);
  await sendRequest(url.replace("127.0.0.1", "first.test"), { signal: context.signal });
});

test("a distant address does not wait for a first one that drops packets, although the last has no route", TEST_OPTIONS, async (context) => {
  const url = await startHttpServer(context, (_, response) => response.end());
  const port = Number(new URL(url).port);
  const [, acceptHandshakes] = await Promise.all([dropHandshakes(context, "127.0.0.2", port), dropHandshakes(context, "127.0.0.3", port)]);
  installAttemptTimeout(context, ["127.0.0.2", "127.0.0.3", "127.0.0.4"]);
  const { mock } = context.mock.method(http, "request");
  const reply = sendRequest(url.replace("127.0.0.1", "unrouted.test"), { signal: context.signal, replyTimeoutMs: TEST_OPTIONS.timeout });
  // The probe of the second address succeeds with its next SYN.
  const handleFailure = (_host: string, _port: number, _family: number, error: Error) => (Object.assign(error, { code: "ENETUNREACH" }), acceptHandshakes());
  mock.calls[0]!.result!.on("socket", (socket) => socket.on("connectionAttemptFailed", handleFailure));
  await reply;
  assert.equal(mock.callCount(), 3, "the second request has waited for the timeout of its first address");
});

test("a handshake of over 250 ms with a proxy succeeds although its name's next address fails", TEST_OPTIONS, async (context) => {
  const url = await startHttpServer(context, (_, response) => response.end());
  installAttemptTimeout(context, ["127.0.0.1", "127.0.0.2"]);
  // A proxy agent opens its connection with its own options.
  context.mock.method(http.globalAgent as http.Agent & { createConnection(): Socket }, "createConnection", () => connect(Number(new URL(url).port), "proxy.test"));
  const isSent = await sendRequest(url.replace("127.0.0.1", "proxied.test"), { signal: context.signal }).then(() => true, () => false);
  assert.throws(() => assert.ok(isSent, "known issue client7-04: the agent ignores the attempt timeout"), /known issue client7-04/);
});

test("a refused request is not repeated for a cancelled address that drops packets", TEST_OPTIONS, async (context) => {
  const url = await startHttpServer(context, (_, response) => response.end());
  await dropHandshakes(context, "127.0.0.2", Number(new URL(url).port));
  const { mock } = installAttemptTimeout(context, ["127.0.0.2", "127.0.0.3"]);
  await assert.rejects(sendRequest(url.replace("127.0.0.1", "down.test"), { signal: context.signal }));
  assert.equal(mock.callCount(), 1);
});

test("a reply timeout restores the default attempt timeout", TEST_OPTIONS, async (context) => {
  const serverUrl = await startHttpServer(context, (request, response) => request.url === "/silent" || response.setHeader("Connection", "close").end());
  const url = serverUrl.replace("127.0.0.1", "silent.test");
  installAttemptTimeout(context, ["127.0.0.1", "127.0.0.2"]);
  const options = { signal: context.signal, replyTimeoutMs: TEST_OPTIONS.timeout };
  await sendRequest(url, options);
  const { mock } = context.mock.method(http, "request");
  await assert.rejects(sendRequest(`${url}/silent`, { ...options, replyTimeoutMs: 1000 }));
  await sendRequest(url, options);
  const timeouts = mock.calls.map((call) => (call.arguments[1] as { autoSelectFamilyAttemptTimeout?: number }).autoSelectFamilyAttemptTimeout);
  assert.deepEqual(timeouts.slice(0, 2), [4000, undefined]);
});

test("a refused request is not repeated for a cancelled address that does not connect", TEST_OPTIONS, async (context) => {
  const url = await startHttpServer(context, (_, response) => response.end());
  const { mock } = installAttemptTimeout(context, ["127.0.0.2", "127.0.0.3"]);
  await assert.rejects(sendRequest(url.replace("127.0.0.1", "refused.test"), { signal: context.signal }));
  assert.equal(mock.callCount(), 1);
});

test("an aborted request does not raise the attempt timeout for a cancelled address that does not connect", TEST_OPTIONS, async (context) => {
  const url = (await startHttpServer(context, (_, response) => response.end())).replace("127.0.0.1", "aborted.test");
  installAttemptTimeout(context, ["127.0.0.2", "127.0.0.1"]);
  const { mock } = context.mock.method(http, "request");
  const controller = new AbortController();
  const reply = sendRequest(url, { signal: controller.signal });
  mock.calls[0]!.result!.on("socket", (socket) => socket.on("connectionAttempt", (host) => host === "127.0.0.1" && queueMicrotask(() => controller.abort())));
  await assert.rejects(reply);
  await sendRequest(url, { signal: context.signal, replyTimeoutMs: TEST_OPTIONS.timeout });
  assert.equal((mock.calls[1]!.arguments[1] as { autoSelectFamilyAttemptTimeout?: number }).autoSelectFamilyAttemptTimeout, undefined);
});
