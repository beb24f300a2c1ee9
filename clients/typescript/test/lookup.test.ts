// Slow and failing DNS lookups. A mock replaces the resolver, and resolves names only to the loopback address.

import assert from "node:assert/strict";
import dns, { type LookupAddress } from "node:dns";
import { getDefaultAutoSelectFamilyAttemptTimeout } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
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
  const client = await createClient(context, ["slow"]);
  installResolver(context, () => sleep(6000));
  await assert.doesNotReject(signVote(client));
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

test("a handshake of over 250 ms succeeds although the name's next address fails", TEST_OPTIONS, async (context) => {
  const url = await startHttpServer(context, (_, response) => response.setHeader("Connection", "close").end());
  const { mock } = context.mock.method(dns, "lookup", (_hostname: string, _options: unknown, callback: (error: null, addresses: LookupAddress[]) => void) => {
    setImmediate(() => callback(null, ["127.0.0.1", "127.0.0.2"].map((address) => ({ address, family: 4 }))));
    // After a blocked event loop, the timer of the connection attempt runs before its completion.
    setImmediate(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, getDefaultAutoSelectFamilyAttemptTimeout() + 50));
  });
  // Only the first request needs a second connection.
  for (const maxLookupCount of [2, 3]) {
    await sendRequest(url.replace("127.0.0.1", "distant.test"), { signal: context.signal, replyTimeoutMs: TEST_OPTIONS.timeout });
    assert.ok(mock.callCount() <= maxLookupCount, `${mock.callCount()} lookups`);
  }
});
