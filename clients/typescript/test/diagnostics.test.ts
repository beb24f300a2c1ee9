// What errors say and omit, and requests through a proxy.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { Account, Client } from "../src/index.js";
import { log, sendJson } from "./mock-servers.js";
import { startHttpServer, TEST_OPTIONS } from "./support.js";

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
