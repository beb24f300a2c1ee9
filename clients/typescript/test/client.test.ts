// The client against real servers, in Node.js and in a browser.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Account, type Certificate, Client, type Entry, type EventContent, Federation, verifyReceipt } from "../src/index.js";
import { sendJson } from "./mock-servers.js";
import { openPage, PACKAGE_DIRECTORY, runRampart, startCluster, startHttpServer, TEST_OPTIONS } from "./support.js";

const SUBMIT_OPTIONS = { timeoutMs: TEST_OPTIONS.timeout / 2 };

async function saveEvent(client: Client, account: Account, content: EventContent) {
  const result = await client.submitEvent(await client.signEvent(account, content), SUBMIT_OPTIONS);
  assert.ok(result.outcome === "saved", `the outcome is ${result.outcome}`);
  return result.receipt;
}

test("an account registers, posts and survives its server's death", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 0.5);
  const federation = new Federation(JSON.parse(cluster.genesisText));
  const client = new Client(federation, cluster.urls);
  const account = new Account();
  const registration = await saveEvent(client, account, { kind: "registration" });
  assert.equal(registration.entry.verdict, "accepted");

  const entries: Entry[] = [];
  const feed = client.followFeed();
  const readUntil = async (isDone: (entry: Entry) => boolean) => {
    do entries.push((await feed.next()).value!);
    while (!isDone(entries.at(-1)!));
  };
  await readUntil((entry) => entry.kind === "day_end" && entry.day === registration.entry.day + 2);

  // The server dies with the request open, so the client cannot know what became of the event.
  const post = await client.signEvent(account, { kind: "post", body: "Héllo" });
  cluster.sendSignal(0, "SIGSTOP");
  setTimeout(() => cluster.sendSignal(0, "SIGKILL"), 300);
  const result = await client.submitEvent(post, SUBMIT_OPTIONS);
  assert.ok(result.outcome === "saved");
  const { entry } = verifyReceipt(federation, JSON.parse(JSON.stringify(result.receipt)));
  assert.deepEqual([result.receipt.entry.verdict, result.receipt.entry.event], ["accepted", post]);
  const retry = await new Client(federation, [cluster.urls[3]]).submitEvent(post, SUBMIT_OPTIONS);
  assert.deepEqual(retry.outcome === "saved" && retry.receipt.entry, entry);

  await readUntil(({ position }) => position === entry.position);
  assert.ok(entries.every(({ position }, index) => position === index + 1));
  // The control entries are the servers' announcements of their version.
  assert.ok(entries.filter(({ kind }) => kind === "control").length <= cluster.urls.length);
  assert.deepEqual(entries.filter(({ kind }) => kind !== "day_end" && kind !== "control"), [registration.entry, entry]);

  const receiptPath = join(cluster.directory, "receipt.json");
  await writeFile(receiptPath, JSON.stringify(result.receipt));
  assert.match(await runRampart("verify", "--genesis", join(cluster.directory, "genesis.json"), receiptPath), /^Valid/);
});

test("test accounts and checkpoints are as docs/formats.md defines them", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 0.5);
  const keyPath = join(cluster.directory, "account.key");
  await runRampart("keygen", "--output", keyPath, "--test-account", "258");
  const seed = createHash("sha256").update("rampart/test_account/v1\x02\x01\0\0\0\0\0\0").digest("hex");
  assert.equal((JSON.parse(await readFile(keyPath, "utf8")) as { secret_seed: string }).secret_seed, seed);

  // The log has only `day_end` entries, and each server's announcement of its version.
  for (let from = 1, controlCount = 0; controlCount < cluster.urls.length || from < cluster.urls.length + 3; from++) {
    const page = (await (await fetch(`${cluster.urls[0]}/v1/entries?from=${from}&limit=1&wait_ms=60000`)).json()) as { entries: Entry[] };
    controlCount += Number(page.entries[0]?.kind === "control");
  }
  const { certificate } = (await (await fetch(`${cluster.urls[0]}/v1/checkpoint`)).json()) as { certificate: Certificate };
  assert.ok(certificate.checkpoint.day >= 2);
  assert.equal(certificate.checkpoint.day, certificate.checkpoint.log_size - cluster.urls.length);
});

test("outcomes distinguish expired, refused and unknown", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const federation = new Federation(await (await fetch(`${cluster.urls[0]}/v1/genesis`)).json());
  const account = new Account();
  const submitVote = async (urls: string[], expiryPosition: number, options = SUBMIT_OPTIONS) => {
    const event = account.signEvent(federation, { kind: "vote", expiryPosition });
    return (await new Client(federation, urls).submitEvent(event, options)).outcome;
  };
  assert.equal(await submitVote(cluster.urls, 0), "expired");
  // The word of one server is not enough, under any number of URLs.
  assert.equal(await submitVote([cluster.urls[0], cluster.urls[0].replace("127.0.0.1", "localhost")], 0), "refused");
  assert.equal(await submitVote(cluster.urls, 2 ** 52), "refused");
  cluster.sendSignal(0, "SIGSTOP");
  assert.equal(await submitVote([cluster.urls[0]], 100, { timeoutMs: 300 }), "unknown");
});

test("a bulk submission gives each event its outcome beside a frozen server and a liar", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const federation = new Federation(JSON.parse(cluster.genesisText));
  // The liar relays the request, and alters the last hash of the reply.
  const liarUrl = await startHttpServer(context, (request, response) => {
    const relayRequest = async () => {
      const options = { method: "POST", headers: { "Content-Type": request.headers["content-type"]! }, body: Buffer.concat((await request.toArray()) as Buffer[]) };
      const reply = new Uint8Array(await (await fetch(cluster.urls[0] + request.url!, options)).arrayBuffer());
      response.end(reply.with(-1, reply.at(-1)! ^ 1));
    };
    relayRequest().catch(() => response.destroy());
  });
  const client = new Client(federation, [await startHttpServer(context, () => undefined), liarUrl, ...cluster.urls]);
  const account = new Account();
  const events = Array.from({ length: 1500 }, (_, index) => account.signEvent(federation, { kind: "vote", expiryPosition: [9000, 0][index % 2]! }));
  events.push(events[0]!);
  await assert.rejects(client.submitEvents([{ ...events[0]!, nonce: "00".repeat(8) }]), { reason: "event_signature" });
  const results = await client.submitEvents(events, SUBMIT_OPTIONS);
  assert.deepEqual(results.map(({ outcome }) => outcome), events.map((_, index) => ["saved", "expired"][index % 2]));
  results.forEach((result, index) => result.outcome === "saved" && assert.deepEqual(verifyReceipt(federation, result.receipt).entry, { ...result.receipt.entry, event: events[index] }));
});

test("lookups pass a false absence and a frozen server, and pages have bounds and cursors", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 0.5);
  const [federation, account] = [new Federation(JSON.parse(cluster.genesisText)), new Account()];
  const client = new Client(federation, [cluster.urls[0]]);
  const { entry, certificate } = await saveEvent(client, account, { kind: "registration" });
  const pages = [];
  for await (const page of client.followPages(1, { lastPosition: entry.position + 2 })) pages.push(page);
  assert.equal(pages.flatMap(({ entries }) => entries).length, entry.position + 2);
  assert.ok(pages.at(-1)!.cursor!.startsWith(`v1.${entry.position + 2}.`));
  for await (const { entries, isCaughtUp } of client.followPages(await client.fetchCurrentCursor())) {
    assert.ok(entries.every(({ position }) => position > entry.position + 2));
    if (isCaughtUp) break;
  }

  const liarUrl = await startHttpServer(context, ({ url }, response) =>
    url === "/v1/checkpoint" ? sendJson(response, 200, { certificate }) : sendJson(response, 404, { code: "not_found" }));
  const urls = [liarUrl, await startHttpServer(context, () => undefined), cluster.urls[0]];
  const createClient = () => new Client(federation, urls);
  const [receipt, day, accountStatus, status, ...absences] = await Promise.all([
    createClient().fetchEvent(entry.id),
    createClient().fetchDay(0),
    createClient().fetchAccount(account.key),
    createClient().fetchStatus(),
    createClient().fetchEvent("00".repeat(32)),
    client.fetchDay(1e6),
    client.fetchAccount(new Account().key),
  ]);
  assert.deepEqual([receipt?.entry, day?.entry.day, accountStatus?.registration_day, status.server_index], [entry, 0, entry.day, 0]);
  assert.deepEqual(absences, [undefined, undefined, undefined]);
  assert.deepEqual(await client.presentEvidence(certificate), [{ url: cluster.urls[0], outcome: "consistent" }]);
});

test("false receipts and pages are skipped", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const federation = new Federation(JSON.parse(cluster.genesisText));
  const account = new Account();
  const first = await saveEvent(new Client(federation, cluster.urls), account, { kind: "registration", body: "a" });
  const headers = { Accept: "application/vnd.rampart.entries.v1" };
  const truePage = await (await fetch(`${cluster.urls[0]}/v1/entries?from=1&wait_ms=60000`, { headers })).arrayBuffer();
  const falsePage = new Uint8Array(truePage).with(-1, "b".charCodeAt(0));
  const liarUrl = await startHttpServer(context, (request, response) => {
    response.end(request.method === "POST" ? JSON.stringify({ receipt: first }) : falsePage);
  });
  const createClient = () => new Client(federation, [liarUrl, ...cluster.urls]);

  const vote = account.signEvent(federation, { kind: "vote", expiryPosition: 100 });
  const result = await createClient().submitEvent(vote, SUBMIT_OPTIONS);
  assert.deepEqual(result.outcome === "saved" && result.receipt.entry.event, vote);

  const errors: string[] = [];
  const controller = new AbortController();
  const feed = createClient().followFeed(1, { signal: controller.signal, onError: (error) => errors.push(error.message) });
  assert.deepEqual((await feed.next()).value, first.entry);
  assert.equal(errors[0], "the proof does not lead to log_root");
  controller.abort();
  assert.equal((await feed.next()).done, true);
});

test("the first server cannot choose the expiry position", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const federation = new Federation(JSON.parse(cluster.genesisText));
  const account = new Account();
  const honestClient = new Client(federation, [cluster.urls[0]]);
  const { certificate: oldCertificate } = await saveEvent(honestClient, account, { kind: "registration" });
  await saveEvent(honestClient, account, { kind: "vote" });
  const forgedCertificate = { ...oldCertificate, checkpoint: { ...oldCertificate.checkpoint, log_size: 2 ** 40 } };
  for (const certificate of [oldCertificate, forgedCertificate]) {
    const reply = { federation_id: federation.id, server_index: 1, suggested_expiry_position: 0, certificate };
    const liarUrl = await startHttpServer(context, (_, response) => {
      response.setHeader("Rampart-State", "current").end(JSON.stringify(reply));
    });
    const event = await new Client(federation, [liarUrl, cluster.urls[0]]).signEvent(account, { kind: "vote" });
    assert.equal(event.expiry_position, 2 + federation.genesis.parameters.replay_window / 2);
  }
});

test("the client works in a browser, from another origin", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const imports = { "@noble/": "/node_modules/@noble/", "rampart-client": "/dist/src/index.js" };
  const siteUrl = await startHttpServer(context, (request, response) => {
    const { pathname } = new URL(request.url!, "http://127.0.0.1");
    const isScript = pathname.endsWith(".js");
    response.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
    if (!isScript) response.end(`<script type="importmap">${JSON.stringify({ imports })}</script>`);
    else readFile(join(PACKAGE_DIRECTORY, pathname)).then((bytes) => response.end(bytes), () => response.destroy());
  });
  const page = await openPage(context);
  await page.goto(siteUrl);
  const { genesisText, urls } = cluster;
  const [result, feedEntry, cacheModes] = await page.evaluate(
    async ({ moduleName, genesisText, urls, options }) => {
      const rampart = (await import(moduleName)) as typeof import("../src/index.js");
      const [cacheModes, nativeFetch] = [new Set<unknown>(), fetch];
      window.fetch = (url, init) => (cacheModes.add(init?.cache), nativeFetch(url, init));
      const client = new rampart.Client(new rampart.Federation(JSON.parse(genesisText)), urls);
      const event = await client.signEvent(new rampart.Account(), { kind: "registration" });
      return [await client.submitEvent(event, options), (await client.followFeed().next()).value, [...cacheModes]] as const;
    },
    { moduleName: "rampart-client", genesisText, urls, options: SUBMIT_OPTIONS },
  );
  assert.ok(result.outcome === "saved");
  assert.deepEqual(verifyReceipt(new Federation(JSON.parse(genesisText)), result.receipt).entry, feedEntry);
  // With any other mode, the long polls of several tabs run in sequence.
  assert.deepEqual(cacheModes, ["no-store"]);
});
