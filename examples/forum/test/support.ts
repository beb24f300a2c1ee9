// A real federation, forum processes and a browser.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { DatabaseSync } from "@photostructure/sqlite";
import { chromium, type Locator, type Page } from "playwright-core";
import { type Account, Client, Federation } from "rampart-client";
import { type Action, EVENT_KINDS } from "../src/actions.js";

/** This file runs from `dist/test`. */
const resolvePath = (path: string) => fileURLToPath(new URL(path, import.meta.url));
const PROGRAM = resolve(resolvePath("../../../.."), process.env.CARGO_TARGET_DIR ?? "target", "debug/rampart");
/** The limit on a test's duration. It only ends a test that has failed. */
export const TEST_OPTIONS = { timeout: 180_000 };

export type Cluster = Awaited<ReturnType<typeof startCluster>>;
export const runRampart = async (...commandArguments: string[]) => (await promisify(execFile)(PROGRAM, commandArguments)).stdout;

export async function waitUntil(condition: () => boolean | Promise<boolean>): Promise<void> {
  for (const deadline = Date.now() + TEST_OPTIONS.timeout / 2; !(await condition()); await sleep(5)) assert(Date.now() < deadline, `timeout in ${condition}`);
}

/** Starts four servers, which stop when the test ends. */
export async function startCluster(context: TestContext, parameters: string[] = []) {
  const root = await mkdtemp(join(tmpdir(), "rampart-forum-"));
  const directory = join(root, "cluster");
  const options = "--servers 4 --day-seconds 3600 --day-iterations 10000 --parameter post_min_age=0 --parameter moderation_min_age=0 --detach --json";
  const policyKeyPath = join(root, "policy.key");
  const policyKey = /[0-9a-f]{64}/.exec(await runRampart("keygen", "--output", policyKeyPath, "--json"))![0];
  const policy = [`erasure_policy.keys=["${policyKey}"]`, ...parameters].flatMap((parameter) => ["--parameter", parameter]);
  const { genesis, servers } = JSON.parse(await runRampart("cluster", "up", "--dir", directory, ...policy, ...options.split(" ")));
  context.after(() => runRampart("cluster", "down", "--dir", directory).then(() => rm(root, { recursive: true })));
  const urls: string[] = servers.map((server: { api_url: string }) => server.api_url);
  const createClient = async () => new Client(new Federation(await readFile(genesis, "utf8")), urls);
  return { root, directory, genesisPath: genesis as string, urls, policyKeyPath, createClient };
}

/** Saves `action` through the client, and returns its entry. */
export async function saveAction(client: Client, account: Account, action: Action, kind = EVENT_KINDS[action.type]) {
  const result = await client.submitEvent(await client.signEvent(account, { kind, body: JSON.stringify(action) }));
  assert(result.outcome === "saved", result.outcome);
  return result.receipt.entry;
}

export async function startForum(context: TestContext, cluster: Cluster, databaseName = "forum.sqlite", extraOptions: string[] = []) {
  const databasePath = join(cluster.root, databaseName);
  const options = ["--genesis", cluster.genesisPath, "--database", databasePath, "--port", "0", ...extraOptions];
  const child = spawn(process.execPath, [resolvePath("../src/main.js"), ...options, ...cluster.urls], { stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(child, "exit");
  const killProcess = () => (child.kill("SIGKILL"), exit);
  context.after(killProcess);
  const url = /http:\S+/.exec(String(await once(child.stdout, "data")))![0];
  const readRows = (sql: string) => {
    const database = new DatabaseSync(databasePath, { timeout: 5000 });
    const rows = database.prepare(sql).all();
    database.close();
    return rows;
  };
  const fetchText = async (path: string) => (await fetch(url + path)).text();
  const waitForPosition = (position: number) => waitUntil(async () => Number(await fetchText("position")) >= position);
  return { url, databasePath, killProcess, readRows, fetchText, waitForPosition };
}

/** Launches the browser that `CHROMIUM` names, or `chromium` from `PATH`. */
export async function launchBrowser(context: TestContext) {
  const executablePath = process.env.CHROMIUM ?? process.env.PATH!.split(delimiter).map((directory) => join(directory, "chromium")).find(existsSync);
  assert(executablePath, "chromium is not on PATH, and CHROMIUM is not set");
  // The browser resolves no name, so it reaches nothing but the test's own servers.
  const args = ["--disable-quic", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"];
  const browser = await chromium.launch({ executablePath, args });
  context.after(() => browser.close());
  return browser;
}

/** Fills the inputs with these labels, presses a button in `scope`, and waits for the page that includes the event. */
export async function submitForm(page: Page, buttonName: string, inputs: Record<string, string> = {}, scope: Page | Locator = page) {
  for (const [label, value] of Object.entries(inputs)) await page.getByLabel(label, { exact: true }).fill(value);
  await Promise.all([page.waitForEvent("load"), scope.getByRole("button", { name: buttonName, exact: true }).click()]);
}

export const readTexts = (page: Page, selector: string) => page.locator(selector).allTextContents();
