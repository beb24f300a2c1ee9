import assert from "node:assert/strict";
import { cp, readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Account } from "rampart-client";
import { runRampart, saveAction, startCluster, startForum, TEST_OPTIONS, waitUntil } from "./support.js";

const SELECT_EVENTS = "SELECT * FROM events ORDER BY position";

/** Starts a federation whose log has a registration, a community and a thread. */
async function startCommunity(context: TestContext) {
  const cluster = await startCluster(context);
  const [client, moderator] = [await cluster.createClient(), new Account()];
  await saveAction(client, moderator, { type: "registration", title: "Alice" });
  const { id: community } = await saveAction(client, moderator, { type: "community", title: "Gardening", text: "" });
  const { id: target } = await saveAction(client, moderator, { type: "thread", community, title: "Shade", text: "" });
  return { cluster, client, moderator, community, target, threadPath: `communities/${community}/${target}` };
}

test("each event is applied exactly once across kills", TEST_OPTIONS, async (context) => {
  const { cluster, client, moderator, community, target } = await startCommunity(context);
  const ids: string[] = [];
  let isLoading = true;
  const load = (async () => {
    while (isLoading) {
      const entries = await Promise.all(Array.from({ length: 100 }, () => saveAction(client, moderator, { type: "reply", community, target, text: "Ferns" })));
      ids.push(...entries.sort((left, right) => left.position - right.position).map(({ id }) => id));
    }
  })();
  for (let killCount = 0; killCount < 5; killCount++) {
    const forum = await startForum(context, cluster);
    await forum.waitForPosition(Number(await forum.fetchText("position")) + 1);
    await sleep(Math.random() * 100);
    await forum.killProcess();
    assert.deepEqual(forum.readRows("SELECT position FROM feed"), forum.readRows("SELECT count(*) AS position FROM events"));
  }
  isLoading = false;
  await load;
  const forum = await startForum(context, cluster);
  await forum.waitForPosition(3 + ids.length);
  assert.deepEqual(forum.readRows(SELECT_EVENTS).slice(3).map(({ id }) => id), ids);
});

test("events that break the forum's rules have no effect", TEST_OPTIONS, async (context) => {
  const { cluster, client, moderator, community, target, threadPath } = await startCommunity(context);
  const [forum, user] = [await startForum(context, cluster), new Account()];
  await saveAction(client, user, { type: "registration", title: "Bob" });
  const reply = { type: "reply", community, target, text: "Invalid" } as const;
  await Promise.all([
    saveAction(client, new Account(), reply),
    saveAction(client, user, reply, "vote"),
    saveAction(client, user, { ...reply, text: ["Invalid"] as never }),
    saveAction(client, user, { type: "removal", community, target }),
    saveAction(client, user, { type: "ban", community, target: moderator.key, value: 1 }),
    ...[1, 1, 1, 100].map((value) => saveAction(client, user, { type: "vote", community, target, value: value as 1 })),
    client.signEvent(user, { kind: "post", body: new Uint8Array([255, 0, 123]) }).then((event) => client.submitEvent(event)),
  ]);
  await forum.waitForPosition((await saveAction(client, moderator, { ...reply, text: "Ferns" })).position);
  const page = await forum.fetchText(`${threadPath}?page=-1`);
  assert.match(page, /"score">1<.*Shade.*1 reply.*Ferns/s);
  assert.doesNotMatch(page, /Invalid|Banned/);
});

test("an erasure order removes bodies from the pages and files, and a replay gives the same rows", TEST_OPTIONS, async (context) => {
  const { cluster, client, moderator, community, target, threadPath } = await startCommunity(context);
  const forum = await startForum(context, cluster);
  await saveAction(client, moderator, { type: "reply", community, target, text: "Ferns" });
  const { position } = await saveAction(client, moderator, { type: "reply", community, target, text: "Private address" });
  await forum.waitForPosition(position);
  const readFiles = async () => (await Promise.all(["", "-wal"].map((suffix) => readFile(forum.databasePath + suffix, "latin1")))).join();
  for (const text of [await forum.fetchText(threadPath), await readFiles()]) assert.match(text, /Private address/);

  // Position 2 is the community.
  await runRampart("erasure", "approve", "--server", cluster.urls[0], "--key", cluster.policyKeyPath, "--position", "2", "--position", String(position));
  await forum.waitForPosition(position + 1);
  for (const text of [await forum.fetchText(threadPath), await readFiles()]) assert.doesNotMatch(text, /Private address|Gardening/);
  assert.match(await forum.fetchText(threadPath), /Shade.*Ferns.*Erased community/s);

  const replay = await startForum(context, cluster, "replay.sqlite");
  await replay.waitForPosition(position + 1);
  assert.deepEqual(replay.readRows(SELECT_EVENTS), forum.readRows(SELECT_EVENTS));
});

test("a body leaves after all servers have erased it, and returns after its order is cancelled", TEST_OPTIONS, async (context) => {
  const { cluster, client, moderator, community, target, threadPath } = await startCommunity(context);
  const forum = await startForum(context, cluster, "forum.sqlite", ["--refresh-seconds", "0.2"]);
  const saveReply = async (text: string) => String((await saveAction(client, moderator, { type: "reply", community, target, text })).position);
  const [orderedPosition, erasedPosition] = [await saveReply("Ordered reply"), await saveReply("Private address")];
  const hasText = async (text: string) => (await forum.fetchText(threadPath)).includes(text);
  await waitUntil(() => hasText("Private address"));
  const homes = [0, 1, 2, 3].map((index) => join(cluster.directory, `server-${index}`));
  for (const url of cluster.urls) await waitUntil(async () => (await (await fetch(`${url}/v1/status`)).json()).committed_position >= Number(erasedPosition));

  await runRampart("erasure", "approve", "--server", cluster.urls[0], "--key", cluster.policyKeyPath, "--position", orderedPosition);
  await Promise.all(homes.map((home) => runRampart("erase", "--home", home, "--position", erasedPosition)));
  await waitUntil(async () => !(await hasText("Private address")) && !(await hasText("Ordered reply")));
  for (const suffix of ["", "-wal"]) assert.doesNotMatch(await readFile(forum.databasePath + suffix, "latin1"), /Private address/);

  const { id } = JSON.parse(await runRampart("proposal", "create", "--home", homes[0], "--set", "erasure_policy.grace_days=8", "--json"));
  for (const home of homes.slice(1, 3)) await runRampart("proposal", "vote", "--home", home, id, "yes");
  await waitUntil(() => hasText("Ordered reply"));
});

test("a rollback rebuilds the database, and bodies are refreshed after it", TEST_OPTIONS, async (context) => {
  const { cluster, client, moderator, community, target, threadPath } = await startCommunity(context);
  const [forum, backup] = [await startForum(context, cluster, "forum.sqlite", ["--refresh-seconds", "0.2"]), join(cluster.root, "backup")];
  const runOnCluster = (command: string) => runRampart(...command.split(" "), "--dir", cluster.directory);
  await runOnCluster("cluster down");
  await cp(cluster.directory, backup, { recursive: true });
  await runOnCluster("cluster up --detach");
  // The new log stays shorter than this one.
  const voidEntries = await Promise.all(Array.from({ length: 50 }, () => saveAction(client, moderator, { type: "reply", community, target, text: "Void reply" })));
  await forum.waitForPosition(Math.max(...voidEntries.map(({ position }) => position)));
  assert.match(await forum.fetchText(threadPath), /Void reply/);

  await runOnCluster("cluster down");
  await rm(cluster.directory, { recursive: true });
  await cp(backup, cluster.directory, { recursive: true });
  await runOnCluster("confirm-intact");
  await runOnCluster("cluster up --detach");
  const { position } = await saveAction(await cluster.createClient(), moderator, { type: "reply", community, target, text: "New reply" });
  await waitUntil(async () => (await forum.fetchText(threadPath)).includes("New reply"));
  assert.deepEqual(forum.readRows(SELECT_EVENTS).map(({ title, text }) => title ?? text), ["Alice", "Gardening", "Shade", "New reply"]);

  for (const [index, url] of cluster.urls.entries()) {
    await waitUntil(async () => (await (await fetch(`${url}/v1/status`)).json()).committed_position >= position);
    await runRampart("erase", "--home", join(cluster.directory, `server-${index}`), "--position", String(position));
  }
  await waitUntil(async () => !(await forum.fetchText(threadPath)).includes("New reply"));
});
