// What a poll must learn before a receipt or an absence counts.

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ElementScanner } from "../src/chain.js";
import type { SignedEvent } from "../src/index.js";
import { MAX_POLL_AGE_MS } from "../src/policy.js";
import { type Branch, connectClient, founders, serveBranch, withholdProof } from "./branch.js";
import { sendJson } from "./mock-servers.js";
import { TEST_OPTIONS } from "./support.js";

const ALL_SIGNERS = [0, 1, 2];
const outdated = founders.addPosts("outdated", 1);
const outdatedEntry = outdated.entries[3]!;

const addEmptyChanges = (branch: Branch, changeCount: number): Branch => (changeCount === 0 ? branch : addEmptyChanges(branch.activateChange([]), changeCount - 1));

/** Returns a server whose chain arrives at one transition in `intervalMs`. Unless `isComplete`, it stops within the last one. */
function serveSlowChain(branch: Branch, isComplete: boolean, intervalMs = 600): RequestListener {
  const sendChain: (...values: Parameters<RequestListener>) => Promise<void> = async (request, response) => {
    const configurations = branch.transitions.slice(Number(request.url!.split("=")[1]));
    const parts = JSON.stringify({ ...branch.getChain(), configurations }).split(/(?<="change")/);
    response.setHeader("Rampart-State", "current");
    for (const part of parts.slice(0, -1)) if (!response.closed) await sleep(intervalMs, response.write(part));
    if (isComplete) response.end(parts.at(-1));
  };
  return (request, response) => (request.url!.includes("configurations") ? void sendChain(request, response) : serveBranch(branch)(request, response));
}

test("the slow chain of one member outdates retired keys and a void epoch", TEST_OPTIONS, async (context) => {
  for (const start of [founders, founders.startEpoch(1)]) {
    const members = addEmptyChanges(start, 11).activateChange(ALL_SIGNERS).addPosts("new", 1);
    const connect = () => connectClient(context, [serveBranch(outdated), serveBranch(outdated), withholdProof(serveSlowChain(members, true))]);
    const [receipt, position, { outcome }] = await Promise.all([
      (await connect()).fetchEvent(outdatedEntry.id).catch(() => undefined),
      (await connect()).fetchPosition(),
      (await connect()).submitEvent(outdatedEntry.event as SignedEvent, { timeoutMs: 6000 }),
    ]);
    assert.deepEqual([receipt, position, outcome], [undefined, members.entries.length, "unknown"]);
  }
});

test("a poll repeats the refused request for the chain of one member", TEST_OPTIONS, async (context) => {
  const members = founders.activateChange(ALL_SIGNERS).addPosts("new", 1);
  let requestCount = 0;
  const refuseTwice: RequestListener = (request, response) =>
    request.url!.includes("configurations") && requestCount++ < 2 ? sendJson(response, 429, { code: "overloaded" }) : serveBranch(members)(request, response);
  const client = await connectClient(context, [serveBranch(outdated), withholdProof(refuseTwice)]);
  assert.equal(await client.fetchEvent(outdatedEntry.id).catch(() => undefined), undefined);
});

test("a polled epoch counts once the chain of any server verifies it", TEST_OPTIONS, async (context) => {
  const common = founders.activateChange([0]);
  const voided = common.addPosts("void", 1);
  const client = await connectClient(context, [serveBranch(voided, 300), withholdProof(serveSlowChain(common.startEpoch(1).addPosts("new", 1), false))]);
  // This timeout ends the wait for the poll before the member's request.
  assert.equal((await client.submitEvent(voided.entries[4]!.event as SignedEvent, { timeoutMs: 4500 })).outcome, "unknown");
});

test("a false claim of later signers expires, and real changes do not prolong it", TEST_OPTIONS, async (context) => {
  const branch = addEmptyChanges(founders, 20).addPosts("saved", 1);
  const client = await connectClient(context, [serveBranch(branch), withholdProof(serveSlowChain(branch.activateChange([0]).addPosts("", 1), false, 2000))]);
  // The liar's transitions take 40 s.
  assert.ok(await Promise.race([client.fetchEvent(branch.entries.at(-1)!.id), sleep(30_000, undefined, { ref: false })]));
});

test("absences count only after a poll, and not from outdated servers", TEST_OPTIONS, async (context) => {
  for (const [start, showsMembers] of [[founders.activateChange([4, 5, 6]), true], [founders.activateChange(ALL_SIGNERS), false], [founders.startEpoch(1), false]] as const) {
    const members = start.addPosts("saved", 1);
    const { id, event } = members.entries.at(-1)!;
    const reportAbsence: RequestListener = (request, response) =>
      request.url === "/v1/checkpoint" ? serveBranch(showsMembers ? members : founders)(request, response) : sendJson(response, 404, { code: "not_found" });
    const account = { key: event.account, registration_day: 0, age: 0, unlock_days: { vote: 0, post: 0, moderation: 0 } };
    const serveAccount: RequestListener = (request, response) => (request.url!.includes("accounts") ? sendJson(response, 200, { account }) : serveBranch(members, 200)(request, response));
    const connect = () => connectClient(context, [reportAbsence, reportAbsence, serveAccount]);
    assert.ok(await (await connect()).fetchEvent(id));
    assert.deepEqual(await (await connect()).fetchAccount(event.account), account);
  }
});

test("the elements of an arriving reply are found wherever its chunks end", () => {
  const elements = [{ name: 'é\\"}]', list: [{}] }, { name: "\\" }];
  const body = new TextEncoder().encode(JSON.stringify({ state: "[{", configurations: elements }));
  for (let length = 0; length <= body.length; length++) {
    const scanner = new ElementScanner();
    const texts = [body.subarray(0, length), body].flatMap((prefix) => scanner.readElements(prefix));
    assert.deepEqual(texts, elements.map((element) => JSON.stringify(element)));
  }
});

/** Returns a server in the state `no_quorum` whose last entry is the answer to every lookup. */
function serveWithoutQuorum(branch: Branch): RequestListener {
  return (request, response) => {
    if (request.url!.includes("configurations")) return serveBranch(branch)(request, response);
    sendJson(response, 200, request.url === "/v1/checkpoint" ? { certificate: branch.getCertificate() } : { receipt: branch.buildReceipt(branch.entries.length) }, "no_quorum");
  };
}

/** Returns a server that names unknown signers, offers `header` as its proof, and refuses all other requests. */
function claimLaterSigners(header?: object): RequestListener {
  const certificate = founders.getCertificate();
  const falseCertificate = { ...certificate, checkpoint: { ...certificate.checkpoint, committee_digest: "00".repeat(32) } };
  return ({ url }, response) => {
    const json = url === "/v1/checkpoint" ? { certificate: falseCertificate } : url!.includes("handover") && header;
    return json ? sendJson(response, 200, json) : response.writeHead(503).end();
  };
}

/** Returns a server of `branch` that refuses to send its chain. */
function refuseChain(branch: Branch): RequestListener {
  return (request, response) => (request.url!.includes("configurations") ? sendJson(response, 429, { code: "overloaded" }) : serveBranch(branch)(request, response));
}

/** Returns whether a new client accepts the receipt of the last entry of `branch`. */
async function acceptsLastEntry(context: TestContext, branch: Branch, listeners: RequestListener[]): Promise<boolean> {
  return (await connectClient(context, listeners)).fetchEvent(branch.entries.at(-1)!.id).then(Boolean, () => false);
}

test("one member outdates retired keys although its transition takes longer than a poll timeout", TEST_OPTIONS, async (context) => {
  const checkClient = async (common: Branch, serveOutdated: (branch: Branch) => RequestListener) => {
    const [retired, members] = [common.addPosts("retired", 1), common.activateChange([]).activateChange(ALL_SIGNERS).addPosts("new", 1)];
    assert.equal(await acceptsLastEntry(context, retired, [serveOutdated(retired), serveSlowChain(members, false, 100)]), false);
  };
  await Promise.all([checkClient(founders, serveBranch), checkClient(founders.activateChange([3]), serveWithoutQuorum)]);
});

test("a claim needs a new proof after each change of the known signers", TEST_OPTIONS, async (context) => {
  const common = founders.activateChange([3]);
  const [retired, members] = [common.addPosts("retired", 1), common.activateChange(ALL_SIGNERS).addPosts("new", 1)];
  let hasSentProof = false;
  // The first transition arrives only after its proof, and the second one never does.
  const serveRetired: RequestListener = (request, response) =>
    request.url!.includes("configurations") && !hasSentProof ? sendJson(response, 429, { code: "overloaded" }) : serveBranch(retired)(request, response);
  const serveMembers: RequestListener = (request, response) => {
    if (request.url!.includes("handover")) setTimeout(() => (hasSentProof = true), 200);
    return request.url!.includes("configurations") ? sendJson(response, 429, { code: "overloaded" }) : serveBranch(members)(request, response);
  };
  const client = await connectClient(context, [serveRetired, serveMembers]);
  const checkRefusal = () => assert.rejects(client.fetchEvent(retired.entries.at(-1)!.id));
  // A refused lookup does not wait for its poll, which downloads the first transition.
  while (client.federation.configurationNumber === 0) await sleep(100, await checkRefusal(), { signal: context.signal });
  await checkRefusal();
});

test("a member proves its claim although the client has imported a void transition", TEST_OPTIONS, async (context) => {
  const members = founders.startEpoch(1).activateChange([1]).addPosts("new", 1);
  const checkClient = (voided: Branch) => acceptsLastEntry(context, voided, [serveBranch(voided), refuseChain(members)]);
  const results = [[0], []].map((indexes) => founders.addPosts("void", 2).activateChange(indexes).addPosts("void", 1)).map(checkClient);
  assert.deepEqual(await Promise.all(results), [false, false]);
});

test("a claim that has expired during an outage of its server is proven after that", TEST_OPTIONS, async (context) => {
  const member = refuseChain(founders.startEpoch(1).activateChange([1]).addPosts("new", 1));
  let [requestCount, isBack] = [0, false];
  const client = await connectClient(context, [serveWithoutQuorum(outdated), (request, response) => (requestCount++ === 0 || isBack ? member(request, response) : response.destroy())]);
  assert.ok(await client.fetchEvent(outdatedEntry.id), "no informed server answers");
  isBack = true;
  await assert.rejects(client.fetchEvent(outdatedEntry.id));
});

test("a server that has become unreachable does not count as current", TEST_OPTIONS, async (context) => {
  const member = refuseChain(founders.startEpoch(1).activateChange([1]).addPosts("new", 1));
  let [lostRequestCount, requestCount, isBack] = [0, 0, false];
  const client = await connectClient(context, [
    serveWithoutQuorum(outdated),
    (request, response) => (requestCount++ === 0 || isBack ? member(request, response) : response.destroy()),
    (request, response) => (lostRequestCount++ === 0 ? serveBranch(outdated)(request, response) : response.destroy()),
  ]);
  assert.ok(await client.fetchEvent(outdatedEntry.id), "no informed server answers");
  await sleep(MAX_POLL_AGE_MS);
  assert.ok(await client.fetchEvent(outdatedEntry.id), "the current server is lost");
  isBack = true;
  await sleep(MAX_POLL_AGE_MS);
  await assert.rejects(client.fetchEvent(outdatedEntry.id));
});

test("a distant member that has missed a poll outdates a void epoch in the next one", TEST_OPTIONS, async (context) => {
  let member: RequestListener = () => undefined;
  const client = await connectClient(context, [serveWithoutQuorum(outdated), (request, response) => member(request, response)]);
  assert.ok(await client.fetchEvent(outdatedEntry.id), "no informed server answers");
  member = serveBranch(founders.startEpoch(1).addPosts("new", 1), 1100);
  await assert.rejects(client.fetchEvent(outdatedEntry.id));
});

test("one member of 0.4.0 outdates retired keys although its transition takes longer than a poll timeout", TEST_OPTIONS, async (context) => {
  const member = withholdProof(serveSlowChain(founders.activateChange(ALL_SIGNERS).addPosts("new", 1), false));
  const isAccepted = await acceptsLastEntry(context, outdated, [serveBranch(outdated), member]);
  assert.throws(() => assert.ok(!isAccepted, "known issue client-73: a liar sends the same bytes"), /known issue client-73/);
});

test("a client refuses the receipt of retired keys without an informed server or a stored chain", TEST_OPTIONS, async (context) => {
  const receipt = await (await connectClient(context, [serveBranch(outdated), serveBranch(outdated)])).fetchEvent(outdatedEntry.id);
  assert.throws(() => assert.equal(receipt, undefined, "known issue journal-04: unchanged founders send the same bytes"), /known issue journal-04/);
});

test("an unproven claim of later signers does not block a lookup on an honest server that is not current", TEST_OPTIONS, async (context) => {
  const [changed, resumed] = [founders.activateChange([]).addPosts("saved", 1), founders.startEpoch(1).addPosts("saved", 1)];
  const voidHeader = founders.activateChange([0]).findHeader(0)!;
  const cases = [[founders], [founders, { ...voidHeader, next_digest: "00".repeat(32) }], [resumed, voidHeader], [changed, changed.findHeader(0, false)]] as const;
  const results = cases.map(([branch, header]) => acceptsLastEntry(context, branch, [serveWithoutQuorum(branch), claimLaterSigners(header)]));
  assert.deepEqual(await Promise.all(results), [true, true, true, true]);
});

test("a proven change of parameters blocks a client only until a server delivers it", TEST_OPTIONS, async (context) => {
  const changed = founders.activateChange([]).addPosts("saved", 1);
  let branch = founders;
  const client = await connectClient(context, [(request, response) => serveWithoutQuorum(branch)(request, response), claimLaterSigners(changed.findHeader(0, false))]);
  const isAccepted = await client.fetchEvent(founders.entries.at(-1)!.id).then(Boolean, () => false);
  assert.throws(() => assert.ok(isAccepted, "known issue fix-114: the header of a change of keys has the same fields"), /known issue fix-114/);
  branch = changed;
  // A refused lookup does not wait for its poll, which downloads the change.
  const fetchPosition = () => client.fetchEvent(changed.entries.at(-1)!.id).then((receipt) => receipt?.entry.position, () => undefined);
  for (let attempt = 0; attempt < 40 && client.federation.configurationNumber === 0; attempt++) await sleep(MAX_POLL_AGE_MS, await fetchPosition());
  assert.equal(await fetchPosition(), changed.entries.length);
});
