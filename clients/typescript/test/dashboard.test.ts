// The server's dashboard in a real browser.

import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { EventEntry } from "../src/index.js";
import { openPage, runOnHome, runRampart, startCluster, startTlsProxy, submitEvent, TEST_OPTIONS } from "./support.js";

const MARKUP = `<img src=x onerror="document.title='injected'"><script>document.title='injected'</script> é`;
const RIGHT_TO_LEFT_TEXT = `התחלה ${"של טקסט ארוך ".repeat(40)}סוף`;

/** Replaces `fields` in the server's replies to `GET /v1/<name>`. */
async function overrideFields(page: Page, name: string, fields: object) {
  let json: object | undefined;
  await page.route(`**/v1/${name}*`, async (route) => {
    json ??= { ...((await (await route.fetch()).json()) as object), ...fields };
    await route.fulfill({ json });
  });
}

async function submitLookup(page: Page, query: string) {
  await page.getByRole("searchbox").fill(query);
  await page.getByRole("button", { name: "Look up" }).click();
}

/** Waits for a lookup whose summary matches `summary`, and returns its fields. */
async function readLookup(page: Page, summary: RegExp) {
  await page.locator("#lookup-summary", { hasText: summary }).waitFor();
  const values = await page.locator("dd").allTextContents();
  return Object.fromEntries((await page.locator("dt").allTextContents()).map((name, index) => [name, values[index]]));
}

/** Hides or shows the page, which a headless browser never does. Returns the state that it shows immediately afterwards. */
function setHidden(page: Page, isHidden: boolean) {
  return page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
    return document.getElementById("state")!.textContent;
  }, isHidden);
}

test("dashboard follows a live server and keeps markup as text", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const [url] = cluster.urls;
  const page = await openPage(context);
  const errors: string[] = [];
  const origins = new Set<string>();
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => message.type() === "error" && errors.push(message.text()));
  page.on("request", (request) => origins.add(new URL(request.url()).origin));
  const response = await page.goto(url);
  assert.match(response?.headers()["content-security-policy"] ?? "", /^default-src 'none'; script-src 'self';/);
  await page.locator("#state.current").waitFor();
  await page.locator("#dag .leader").first().waitFor();

  await submitEvent(cluster, 0, "post", MARKUP);
  await page.locator("#position", { hasText: /^1$/ }).waitFor();
  const [position, day, kind, verdict, , , body] = await page.locator("#entries td").allTextContents();
  assert.deepEqual([position, day, kind, verdict, body], ["1", "0", "post", "accepted", MARKUP]);
  assert.equal(await page.locator("#entries td.body *").count(), 0);
  assert.match(await page.title(), /\(index \d+\) · Rampart$/);
  await page.locator("#latency", { hasText: /ms$/ }).waitFor();
  await page.locator("body:has(#margin-alert:empty) #members", { hasText: "4 of 4 present" }).waitFor();

  cluster.sendSignal(3, "SIGKILL");
  await page.getByText("Disconnected: 3 (server-3)").waitFor();
  await page.getByText("3 of 4 present").waitFor();
  await page.getByText("The next failure of a member can stop commits.").waitFor();
  assert.equal(await page.locator("#members-detail").innerText(), "further failures tolerated: 0\nno open proposal");
  assert.match(await page.locator("#disk").innerText(), /^[1-9][\d.]* [kM]?B of [1-9][\d.]* [GT]B$/);
  cluster.sendSignal(2, "SIGKILL");
  await page.locator("#state.no_quorum").waitFor();
  await page.locator("#causes", { hasText: /too_few_peers for [1-9]\d* s: .* unreachable servers: 2 \(server-2\), 3 \(server-3\)/ }).waitFor();
  assert.deepEqual(errors, []);
  assert.deepEqual([...origins], [url]);
  cluster.sendSignal(0, "SIGKILL");
  await page.locator("#state.unreachable").waitFor();
});

test("dashboard shows 400 servers and a proof of misbehaviour", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const page = await openPage(context);
  const servers = Array.from({ length: 400 }, (_, index) => {
    const measurements = { lateness_ms: index === 7 ? 900 : 10, round_trip_ms: 80.4, version: index < 10 ? "0.4.1+bb" : "0.4.0+aa" };
    return { index, name: index === 7 ? MARKUP : `server-${index}`, is_connected: index !== 100, latest_round: 9, ...measurements };
  });
  const authors = servers.filter((server) => server.is_connected).map((server) => server.index);
  const diagnostics = {
    servers,
    upstreams: [],
    recent_rounds: [{ round: 9, authors, committed_leaders: [5, 399] }],
    equivocations: [{ author: 7, round: 8, digests: ["aa", "bb"], vertices: ["0c", "0d"] }],
  };
  await page.route("**/v1/diagnostics", (route) => route.fulfill({ json: diagnostics }));
  await overrideFields(page, "status", { round: 9, equivocators: [7] });
  await page.goto(cluster.urls[0]);

  await page.getByText(`7: ${MARKUP}, round 8`).click();
  assert.match(await page.locator("#equivocations").innerText(), /digest aa\nvertex 0c\s+digest bb\nvertex 0d/);
  assert.deepEqual(await page.locator("#dag .leader").allTextContents(), ["5", "399"]);
  // The absent server splits the round's bar in two.
  assert.equal(await page.locator("#dag .vertex").count(), 2);
  assert.equal(await page.locator("#peers.compact .connected").count(), 397);
  assert.deepEqual(await page.locator("#peers .equivocator").allTextContents(), [`7: ${MARKUP}`]);
  const latestRow = await page.locator("#late-servers tr").first().locator("td").allTextContents();
  assert.deepEqual(latestRow, [`7: ${MARKUP}`, "900 ms", "80 ms", "0.4.1+bb"]);
  assert.equal(await page.locator("#peer-versions").innerText(), "389 with 0.4.0+aa · 10 with 0.4.1+bb");
  assert.match(await page.title(), /\(index \d+\) · Rampart$/);
});

test("dashboard looks up entries and accounts behind a TLS proxy with a path prefix", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const post = await submitEvent(cluster, 0, "post", RIGHT_TO_LEFT_TEXT);
  const registration = await submitEvent(cluster, 1, "registration", "a");
  const page = await openPage(context);
  await page.goto(`${await startTlsProxy(context, cluster)}#${post.id}`);
  const { Position, ID, Verdict, Body, Signature } = await readLookup(page, /^Entry/);
  assert.deepEqual([Position, ID, Verdict, Body, Signature], ["1", post.id, "accepted", RIGHT_TO_LEFT_TEXT, post.event.signature]);
  await page.locator("dd a").click();
  assert.equal((await readLookup(page, /^Account/)).Age, "90 days on day 0");
  await submitLookup(page, ` ${registration.event.account.toUpperCase()} `);
  const { Age, Votes, Posts } = await readLookup(page, /^Account/);
  assert.deepEqual([Age, Votes, Posts], ["0 days on day 0", "unlocked", "locked until day 3"]);
  await page.locator("#entries .position a", { hasText: "2" }).click();
  assert.equal((await readLookup(page, /^Entry/)).ID, registration.id);
  for (const [query, summary] of [
    ["1,000", /^No entry has this position, read at position 2/],
    ["ab".repeat(32), /^No event has this ID/],
    ["../metrics", /expected a position from 1/],
    ["0", /expected a position from 1/],
  ] as const) {
    await submitLookup(page, query);
    assert.deepEqual(await readLookup(page, summary), {});
  }
  const prunedReply = { committed_position: 2, day: 0, state: "current", code: "not_found", first_indexed_position: 2 };
  await page.route("**/v1/events/*", (route) => route.fulfill({ status: 404, json: prunedReply }));
  await submitLookup(page, post.id);
  assert.deepEqual(await readLookup(page, /can search events only from position 2/), {});
  await page.unroute("**/v1/events/*");

  await page.locator("#state.current").waitFor();
  cluster.sendSignal(0, "SIGKILL");
  await page.locator("#status-alert", { hasText: "HTTP status 502 from a proxy" }).waitFor();
  assert.equal(await page.locator("#state").textContent(), "unreachable");
});

test("dashboard never shows an old state, and blames only the request that failed", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const page = await openPage(context);
  await page.route("**/v1/entries*", (route) => route.fulfill({ status: 503, json: { message: "the disk fails" } }));
  await page.goto(cluster.urls[0]);
  await page.locator("#entries-alert", { hasText: "v1/entries failed: the disk fails" }).waitFor();
  await page.locator("body:has(#status-alert:empty) #state.current").waitFor();
  await page.unroute("**/v1/entries*");
  await page.locator("[data-source=entries]:not(.stale)").waitFor();

  assert.equal(await setHidden(page, true), "unknown");
  cluster.sendSignal(0, "SIGSTOP");
  await page.locator("#status-alert", { hasText: /values are ([4-9]|\d\d) s old/ }).waitFor();
  assert.match((await setHidden(page, false)) ?? "", /^(unknown|unreachable)$/);
  cluster.sendSignal(0, "SIGCONT");
  await page.locator("#state.current").waitFor();
  // A visible page withdraws the state before its request has timed out.
  cluster.sendSignal(0, "SIGSTOP");
  await page.locator("#state.unknown").waitFor();
});

test("dashboard shows whole values and the newest rounds on a phone", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const [position, round] = [9_876_543_210, 1_234_567_890];
  const post = await submitEvent(cluster, 0, "post", RIGHT_TO_LEFT_TEXT);
  const entry: EventEntry = { ...post, position, kind: "registration", verdict: "already_registered" };
  const rounds = Array.from({ length: 14 }, (_, index) => ({ round: round - index, authors: [0, 1, 2], committed_leaders: [] }));
  const page = await openPage(context);
  await overrideFields(page, "status", { state: "catching_up", committed_position: position, round });
  await overrideFields(page, "diagnostics", { recent_rounds: rounds });
  await overrideFields(page, "entries", { entries: [entry], next: position + 1 });
  await page.goto(`${cluster.urls[0]}/#${position}`);
  for (const width of [390, 600, 900, 1120]) {
    await page.setViewportSize({ width, height: 844 });
    await page.reload();
    await readLookup(page, /^Entry/);
    await page.locator("#entries .position", { hasText: "9,876,543,210" }).waitFor();
    await page.locator("#dag .round-label", { hasText: String(round) }).waitFor();
    const clippedTexts = await page.evaluate(() => {
      const isClipped = (element: Element) =>
        element.scrollWidth > element.clientWidth + 1 || element.getBoundingClientRect().right > window.innerWidth;
      const clipped = [...document.querySelectorAll("html, section, td, dd, .value, svg")].filter(isClipped);
      const wrapped = [...document.querySelectorAll(".value")].filter((element) => element.clientHeight > 50);
      return [...clipped, ...wrapped].map((element) => element.textContent);
    });
    assert.deepEqual(clippedTexts, [], `at a width of ${width} px`);
  }
  assert.equal(await page.locator("td.body").evaluate((cell) => getComputedStyle(cell).direction), "rtl");
});

test("dashboard repeats an open lookup, dims it, and keeps the focus in the entries", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const page = await openPage(context);
  await page.route("**/v1/accounts/*", (route) => route.fulfill({ status: 503, json: { message: "the disk fails" } }));
  await page.goto(`${cluster.urls[0]}/#1`);
  await readLookup(page, /^No entry has this position/);
  const post = await submitEvent(cluster, 0, "post", "a");
  assert.equal((await readLookup(page, /^Entry/)).ID, post.id);
  await submitLookup(page, "1,2");
  await readLookup(page, /expected a position from 1/);
  await submitLookup(page, post.id);
  assert.equal((await readLookup(page, /^Entry/)).Position, "1");

  await page.keyboard.press("Tab");
  await page.locator("#entries .position a").focus();
  await submitEvent(cluster, 0, "post", "b");
  await page.locator("#entries .position a", { hasText: "2" }).waitFor();
  assert.deepEqual(await page.locator("#entries .position").allTextContents(), ["2", "1"]);
  assert.equal(await page.evaluate(() => document.activeElement?.textContent), "1");

  await page.locator("#lookup-output:not(.stale)").waitFor();
  cluster.sendSignal(0, "SIGKILL");
  await page.locator("#lookup-output.stale").waitFor();
});

test("dashboard replaces the entries of another log, also in the focused row", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const post = await submitEvent(cluster, 0, "post", "a");
  const status = (await (await fetch(`${cluster.urls[0]}/v1/status`)).json()) as object;
  const page = await openPage(context);
  const buildLog = (federationByte: string, entryByte: string, position: number) => ({
    status: { ...status, federation_id: federationByte.repeat(32), log_root: entryByte.repeat(32), committed_position: position },
    page: { entries: [{ ...post, position, id: entryByte.repeat(32) }], next: position + 1 },
  });
  let log = buildLog("aa", "01", 1);
  // The page changes only with a status request, so that no poll combines the replies of two logs.
  let entryPage = log.page;
  await page.route("**/v1/status", (route) => {
    entryPage = log.page;
    return route.fulfill({ json: log.status });
  });
  await page.route("**/v1/entries*", (route) => route.fulfill({ json: entryPage }));
  await page.goto(cluster.urls[0]);
  await page.keyboard.press("Tab");
  for (const [federationByte, entryByte, position] of [
    ["bb", "02", 1],
    ["bb", "03", 1],
    ["cc", "04", 20],
    ["cc", "05", 2],
  ] as const) {
    await page.locator("#entries .position a").focus();
    log = buildLog(federationByte, entryByte, position);
    await page.locator("#entries .id", { hasText: entryByte.repeat(6) }).waitFor();
    assert.deepEqual(await page.locator("#entries .position").allTextContents(), [String(position)]);
  }
});

test("dashboard keeps a focused row that is older than the page only while the log has its entry", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const post = await submitEvent(cluster, 0, "post", "a");
  const status = (await (await fetch(`${cluster.urls[0]}/v1/status`)).json()) as object;
  const page = await openPage(context);
  let log = { size: 1, firstEntry: post };
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, committed_position: log.size } }));
  await page.route("**/v1/entries*", (route) => {
    const from = Number(new URL(route.request().url()).searchParams.get("from"));
    // Each later page has only its last entry.
    const entry = from === 1 ? log.firstEntry : { ...post, position: from + 9 };
    return route.fulfill({ json: { entries: [entry], next: entry.position + 1 } });
  });
  const showLog = async (size: number, firstEntry: EventEntry) => {
    log = { size, firstEntry };
    await page.locator("#entries .position", { hasText: new RegExp(`^${size}$`) }).waitFor();
    return page.locator("#entries .position").allTextContents();
  };
  await page.goto(cluster.urls[0]);
  await page.keyboard.press("Tab");
  for (const replacement of [{ id: "01".repeat(32) }, { verdict: "unknown_account" }] as const) {
    assert.deepEqual(await showLog(1, post), ["1"]);
    await page.locator("#entries .position a").focus();
    assert.deepEqual(await showLog(20, post), ["20", "1"]);
    assert.equal(await page.evaluate(() => document.activeElement?.textContent), "1");
    assert.deepEqual(await showLog(30, { ...post, ...replacement }), ["30"]);
  }
});

test("dashboard limits a long body, keeps a selection, and shows a query as it was typed", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  await submitEvent(cluster, 0, "post", "a\n".repeat(8192));
  const page = await openPage(context);
  await page.goto(`${cluster.urls[1]}/#1`);
  await readLookup(page, /^Entry/);
  assert.ok((await page.locator("#lookup").boundingBox())!.height < 1000);

  await page.locator("#entries .verdict").selectText();
  await Promise.all(Array.from({ length: 11 }, () => submitEvent(cluster, 0, "vote", "")));
  await page.locator("#entries .position", { hasText: "12" }).waitFor();
  assert.equal(await page.evaluate(() => getSelection()!.toString()), "accepted");
  assert.match(await page.title(), /index 1/);

  await submitLookup(page, "né 100%41");
  await readLookup(page, /expected a position from 1/);
  assert.equal(await page.getByRole("searchbox").inputValue(), "né 100%41");
});

test("an open dashboard stops showing an erased body without a new entry", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  await submitEvent(cluster, 0, "post", "erased");
  const page = await openPage(context);
  await page.goto(cluster.urls[0]);
  await page.locator("#entries td.body", { hasText: "erased" }).waitFor();
  await runOnHome(cluster, 0, "erase", "--position", "1");
  await page.locator("#entries td.body", { hasText: "withheld by this server" }).waitFor();
});

test("dashboard describes dropped and withheld bodies", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const { id } = await submitEvent(cluster, 0, "post", "erased");
  await submitEvent(cluster, 1, "post", "rejected");
  await runOnHome(cluster, 0, "erase", "--position", "1");
  const page = await openPage(context);
  await page.goto(`${cluster.urls[0]}/#${id}`);
  const fields = await readLookup(page, /^Entry/);
  assert.deepEqual([fields.Body, fields["Body size"]], ["(6 bytes, withheld by this server)", "6 bytes"]);
  await page.locator("#entries td.body").nth(1).waitFor();
  assert.deepEqual(await page.locator("#entries td.body").allTextContents(), ["(8 bytes, not stored)", fields.Body]);
});

test("dashboard names the order of a body, and shows no order as a rejection", TEST_OPTIONS, async (context) => {
  const keyDirectory = await mkdtemp(join(tmpdir(), "rampart-test-"));
  context.after(() => rm(keyDirectory, { recursive: true }));
  const keyPath = join(keyDirectory, "policy.key");
  const policyKey = /[0-9a-f]{64}/.exec(await runRampart("keygen", "--output", keyPath, "--json"))![0];
  const cluster = await startCluster(context, 3600, [`erasure_policy.keys=["${policyKey}"]`, "erasure_policy.grace_days=0"]);
  const { id } = await submitEvent(cluster, 0, "post", "erased");
  await runRampart("erasure", "approve", "--server", cluster.urls[0], "--key", keyPath, "--position", "1");
  const page = await openPage(context);
  await page.goto(`${cluster.urls[0]}/#${id}`);
  await page.locator("#entries .verdict", { hasText: "enacted" }).waitFor();
  for (const selector of ["dd", "#entries td.body"]) {
    await page.locator(selector, { hasText: /^\(6 bytes, erased on all servers by the order enacted at position \d+\)$/ }).waitFor();
  }
  const rejectedVerdicts = await page.locator("#entries .rejected .verdict").allTextContents();
  assert.deepEqual(rejectedVerdicts.filter((verdict) => ["approved", "enacted"].includes(verdict)), []);

  await page.route("**/v1/proofs/inclusion*", (route) => route.fulfill({ status: 503, json: { message: "the disk fails" } }));
  await page.locator("dd", { hasText: "not served, for an unknown reason" }).waitFor();
});

test("dashboard shows a removed server as removed", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context, 3600);
  const page = await openPage(context);
  await overrideFields(page, "status", { state: "catching_up", role: "removed", server_index: null });
  await page.goto(cluster.urls[0]);
  await page.locator("#identity", { hasText: "removed" }).waitFor();
  await page.locator("#state.removed", { hasText: "removed" }).waitFor();
});
