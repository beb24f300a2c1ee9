// Submissions while computations are queued. Each test blocks the queue itself, so none depends on the machine's speed.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import http, { type RequestListener, type ServerResponse } from "node:http";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Account, Client, type EventEntry, Federation, type Receipt, verifyEvent } from "../src/index.js";
import { timeSlicer } from "../src/steps.js";
import { REPOSITORY_DIRECTORY, startHttpServer, TEST_OPTIONS } from "./support.js";

const readVectors = (name: string): unknown => JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, "docs/vectors", name), "utf8"));
const federation = new Federation(readVectors("genesis.json"));
const { receipt } = (readVectors("receipts.json") as { valid: { receipt: Receipt<EventEntry> }[] }).valid.find(
  (vector) => "event" in vector.receipt.entry,
)!;
const event = verifyEvent(federation, receipt.entry.event);
const LONG_TIMEOUT = { timeoutMs: TEST_OPTIONS.timeout / 2 };
const waitForTurn = () => new Promise((resolve) => setImmediate(resolve));
const serveReceipt: RequestListener = (_, response) => response.end(JSON.stringify({ receipt, certificate: receipt.certificate }));

/** Queues a computation that runs until the returned function is called, or the test ends. */
function blockQueue(context: TestContext): () => void {
  let isBlocked = true;
  const unblockQueue = () => void (isBlocked = false);
  void timeSlicer.runSteps(
    (function* () {
      while (isBlocked) yield;
    })(),
  );
  context.after(unblockQueue);
  return unblockQueue;
}

test("a submission times out behind queued computations, and sends no request", TEST_OPTIONS, async (context) => {
  const client = new Client(federation, [await startHttpServer(context, serveReceipt)]);
  const request = context.mock.method(http, "request");
  const unblockQueue = blockQueue(context);
  // Timers fire in the order of their deadlines.
  const result = await Promise.race([client.submitEvent(event, { timeoutMs: 50 }), sleep(2000)]);
  assert.equal(result?.outcome, "unknown");
  unblockQueue();
  await timeSlicer.runStep(() => undefined);
  assert.equal(request.mock.callCount(), 0);
});

test("queued submissions share requests of up to 48 KiB", TEST_OPTIONS, async (context) => {
  const sizes: number[] = [];
  const url = await startHttpServer(context, ({ headers }, response) => sizes.push(Number(headers["content-length"])) && response.writeHead(403).end());
  const [client, account] = [new Client(federation, [url]), new Account()];
  const events = Array.from({ length: 70 }, () => account.signEvent(federation, { kind: "vote", body: new Uint8Array(908), expiryPosition: 1 }));
  const results = await Promise.all(events.map((vote) => client.submitEvent(vote, LONG_TIMEOUT)));
  assert.ok(results.every(({ outcome }) => outcome === "refused"));
  assert.deepEqual(new Set(sizes), new Set([48 << 10, 22 << 10]));
});

test("a submission asks no further server until its queued receipt proves invalid", TEST_OPTIONS, async (context) => {
  let [unblockQueue, requestCount] = [(): void => undefined, 0];
  const forgeReceipt: RequestListener = ({ method }, response) => {
    if (method === "POST" && requestCount++ === 0) unblockQueue = blockQueue(context);
    // Without the certificate, the poll before the first receipt would wait for a mocked timer.
    response.end(JSON.stringify({ receipt: { ...receipt, entry: { ...receipt.entry, position: 0 } }, certificate: receipt.certificate }));
  };
  const urls = await Promise.all([forgeReceipt, serveReceipt].map((listener) => startHttpServer(context, listener)));
  const request = context.mock.method(http, "request");
  const runSteps = context.mock.method(timeSlicer, "runSteps");
  // The hedge delay passes only when the test advances the timers.
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const submission = new Client(federation, urls).submitEvent(event, LONG_TIMEOUT);
  while (requestCount === 0) await waitForTurn();
  const computationCount = runSteps.mock.callCount();
  while (runSteps.mock.callCount() === computationCount) await waitForTurn();
  context.mock.timers.tick(6000);
  await waitForTurn();
  assert.equal(request.mock.calls.filter((call) => call.result?.method === "POST").length, 1);
  unblockQueue();
  assert.equal((await submission).outcome, "saved");
});

test("a receipt is checked before the event of a later submission", TEST_OPTIONS, async (context) => {
  let firstResponse: ServerResponse | undefined;
  const url = await startHttpServer(context, (request, response) => (firstResponse ? serveReceipt(request, response) : (firstResponse = response)));
  const client = new Client(federation, [url]);
  const runSteps = context.mock.method(timeSlicer, "runSteps");
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const outcomes: string[] = [];
  const firstSubmission = client.submitEvent(event, LONG_TIMEOUT).then(({ outcome }) => outcomes.push(outcome));
  while (!firstResponse) await waitForTurn();
  const unblockQueue = blockQueue(context);
  const laterSubmission = client.submitEvent({ ...event, signature: "00".repeat(64) }, LONG_TIMEOUT).catch(() => outcomes.push("invalid"));
  const computationCount = runSteps.mock.callCount();
  firstResponse.end(JSON.stringify({ receipt }));
  while (runSteps.mock.callCount() === computationCount) await waitForTurn();
  context.mock.method(timeSlicer, "isSliceOver", () => true);
  unblockQueue();
  await Promise.all([firstSubmission, laterSubmission]);
  assert.deepEqual(outcomes, ["saved", "invalid"]);
});

test("only a server's first receipt for an event has priority", TEST_OPTIONS, async (context) => {
  let requestCount = 0;
  const url = await startHttpServer(context, (request, response) => (++requestCount < 3 ? response.end("{}") : serveReceipt(request, response)));
  const runSteps = context.mock.method(timeSlicer, "runSteps");
  assert.equal((await new Client(federation, [url]).submitEvent(event, LONG_TIMEOUT)).outcome, "saved");
  assert.equal(runSteps.mock.calls.filter((call) => call.arguments[2]?.isUrgent).length, 1);
});
