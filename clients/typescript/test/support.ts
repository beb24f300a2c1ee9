// Real clusters, browsers and local HTTP servers for tests.

import { execFile } from "node:child_process";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer, request as sendRequest, type RequestListener, type Server } from "node:http";
import { createServer as createTlsServer } from "node:https";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium, type Page } from "playwright-core";
import type { EventEntry, EventKind } from "../src/index.js";

/** This file runs from `dist/test`. */
export const PACKAGE_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));
export const REPOSITORY_DIRECTORY = resolve(PACKAGE_DIRECTORY, "../..");
/** The limit on a test's duration. It only ends a test that has failed. */
export const TEST_OPTIONS = { timeout: 180_000 };
const PROGRAM = resolve(REPOSITORY_DIRECTORY, process.env.CARGO_TARGET_DIR ?? "target", "debug/rampart");

export interface TestCluster {
  directory: string;
  genesisText: string;
  urls: [string, string, string, string];
  sendSignal(serverIndex: number, signal: NodeJS.Signals): void;
}

/** Runs the binary that `cargo build` makes, and returns its standard output. */
export async function runRampart(...commandArguments: string[]): Promise<string> {
  return (await promisify(execFile)(PROGRAM, commandArguments)).stdout;
}

/** Starts four servers with one test account. They stop when the test ends. */
export async function startCluster(context: TestContext, daySeconds: number, parameters: string[] = []): Promise<TestCluster> {
  const directory = await mkdtemp(join(tmpdir(), "rampart-test-"));
  const options = ["--servers", "4", "--accounts", "1", "--day-seconds", String(daySeconds), "--day-iterations", "10000"];
  options.push(...parameters.flatMap((parameter) => ["--parameter", parameter]));
  const output = await runRampart("cluster", "up", "--dir", directory, ...options, "--detach", "--json");
  context.after(async () => {
    await runRampart("cluster", "down", "--dir", directory);
    await rm(directory, { recursive: true });
  });
  const { genesis, servers } = JSON.parse(output) as { genesis: string; servers: { api_url: string; pid: number }[] };
  return {
    directory,
    genesisText: await readFile(genesis, "utf8"),
    urls: servers.map((server) => server.api_url) as TestCluster["urls"],
    sendSignal: (serverIndex, signal) => process.kill(servers[serverIndex]!.pid, signal),
  };
}

/** Runs an operator's command on the home of one server. */
export async function runOnHome(cluster: TestCluster, serverIndex: number, ...commandArguments: string[]): Promise<string> {
  const { servers } = JSON.parse(await readFile(join(cluster.directory, "cluster.json"), "utf8")) as { servers: { home: string }[] };
  return runRampart(...commandArguments, "--home", servers[serverIndex]!.home);
}

/** Saves an event of a test account through the first server. Only account 0 is preloaded. */
export async function submitEvent(cluster: TestCluster, accountIndex: number, kind: EventKind, body: string) {
  const keyPath = join(await mkdtemp(join(cluster.directory, "account-")), "key");
  await runRampart("keygen", "--output", keyPath, "--test-account", String(accountIndex));
  const output = await runRampart("submit", "--server", cluster.urls[0], "--key", keyPath, "--kind", kind, "--body", body, "--json");
  return (JSON.parse(output) as { entry: EventEntry }).entry;
}

/** Serves `listener` on loopback until the test ends, and returns the base URL. */
export async function startHttpServer(context: TestContext, listener: RequestListener): Promise<string> {
  return `http://${await listenOnLoopback(context, createServer(listener))}`;
}

/** Serves the first server's API under a path prefix, with a self-signed certificate. Returns the dashboard's URL. */
export async function startTlsProxy(context: TestContext, cluster: TestCluster): Promise<string> {
  const options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout -";
  const { stdout: pem } = await promisify(execFile)("openssl", options.split(" "));
  const server = createTlsServer({ key: pem, cert: pem }, (request, response) => {
    const path = /^\/rampart(\/.*)/.exec(request.url!)?.[1];
    if (path === undefined) return void response.writeHead(404).end();
    sendRequest(cluster.urls[0] + path, (reply) => reply.pipe(response.writeHead(reply.statusCode!, reply.headers)))
      .on("error", () => (response.headersSent ? response.destroy() : response.writeHead(502).end("<h1>Bad Gateway</h1>")))
      .end();
  });
  return `https://${await listenOnLoopback(context, server)}/rampart/`;
}

/** Returns the `HOST:PORT` on which `server` listens until the test ends. */
async function listenOnLoopback(context: TestContext, server: Server): Promise<string> {
  await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
  context.after(() => server.close().closeAllConnections());
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Opens a page in the browser that `CHROMIUM` names, or in `chromium` from `PATH`. */
export async function openPage(context: TestContext): Promise<Page> {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, "chromium"));
  const executablePath = process.env.CHROMIUM ?? candidates.find((path) => existsSync(path));
  if (executablePath === undefined) throw new Error("chromium is not on PATH, and CHROMIUM is not set");
  // The browser resolves no name, so it reaches nothing but the test's own servers.
  const args = ["--disable-quic", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"];
  const browser = await chromium.launch({ executablePath, args, timeout: TEST_OPTIONS.timeout });
  context.after(() => browser.close());
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.setDefaultTimeout(TEST_OPTIONS.timeout / 2);
  return page;
}
