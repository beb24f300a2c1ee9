// What the forum does with a user's text: outages, reloads, several tabs, limits and long lists.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page, Route } from "playwright-core";
import { Account } from "rampart-client";
import { launchBrowser, readTexts, saveAction, startCluster, startForum, submitForm, TEST_OPTIONS } from "./support.js";

const SUBMISSION_URL = /\/v1\/events\?/;
const REPLY_TEXTS = ".replies article p";

const getReplyInput = (page: Page) => page.getByLabel("Your reply");
const waitForDraft = (page: Page, text: string) => page.waitForFunction((text) => document.querySelector("textarea")?.value === text, text);

async function clickReply(page: Page, text: string) {
  await getReplyInput(page).fill(text);
  await page.getByRole("button", { name: "Reply" }).click();
}

test("the forum keeps users' text, and posts it once", TEST_OPTIONS, async (context) => {
  const [cluster, browser] = await Promise.all([startCluster(context, ["replay_window=400"]), launchBrowser(context)]);
  const [forum, client, moderator, browserContext] = [await startForum(context, cluster), await cluster.createClient(), new Account(), await browser.newContext()];
  browserContext.setDefaultTimeout(TEST_OPTIONS.timeout / 6);
  const openTab = async (url: string) => {
    const page = await browserContext.newPage();
    await page.goto(url);
    return page;
  };
  await saveAction(client, moderator, { type: "registration", title: "Alice" });
  const firstTab = await openTab(forum.url);
  await submitForm(firstTab, "Register", { "Your name": "Bob" });
  const userKey = (await browserContext.cookies())[0].value;
  const saveEvents = async (count: number, action: Parameters<typeof saveAction>[2]) => {
    const entries = await Promise.all(Array.from({ length: count }, () => saveAction(client, moderator, action)));
    await forum.waitForPosition(Math.max(...entries.map(({ position }) => position)));
    return entries.map(({ id }) => id);
  };
  const [community] = await saveEvents(1, { type: "community", title: "Gardening", text: "" });
  const threadIds = await saveEvents(8, { type: "thread", community, title: "Shade", text: "" });
  const runOnThread = (name: string, runTest: (page: Page, target: string, url: string) => Promise<void>) =>
    context.test(name, async () => {
      const target = threadIds.pop()!;
      const url = `${forum.url}communities/${community}/${target}`;
      await browserContext.unrouteAll({ behavior: "ignoreErrors" });
      await Promise.all(browserContext.pages().map((page) => page.close()));
      await runTest(await openTab(url), target, url);
    });
  /** Handles every submission with `handleRoute`, and resolves after the first. */
  const interceptSubmissions = async (handleRoute: (route: Route) => Promise<unknown>) => {
    let onSubmission!: () => void;
    const submission = new Promise<void>((resolve) => (onSubmission = resolve));
    await browserContext.route(SUBMISSION_URL, (route) => handleRoute(route).then(onSubmission, onSubmission));
    return { submission };
  };

  await runOnThread("forum-01: a reload continues with the event whose receipt was lost", async (page, target) => {
    const { submission } = await interceptSubmissions((route) => route.fetch().then(() => route.abort()));
    await clickReply(page, "Ferns");
    await submission;
    await page.reload();
    await waitForDraft(page, "Ferns");
    assert.equal(await page.locator(".replies form[inert]").count(), 1);
    await Promise.all([page.waitForURL(/reply=/), browserContext.unrouteAll({ behavior: "ignoreErrors" })]);
    assert.deepEqual([await readTexts(page, REPLY_TEXTS), await getReplyInput(page).inputValue()], [["Ferns"], ""]);
    assert.equal(forum.readRows(`SELECT 1 FROM events WHERE target = '${target}'`).length, 1);
  });

  await runOnThread("forum-01: two tabs replace the expired event of a closed tab once", async (page, target, url) => {
    const { submission } = await interceptSubmissions((route) => route.abort());
    await clickReply(page, "Moss");
    await submission;
    await page.close();
    const tabs = [await openTab(url), await openTab(url)];
    for (const tab of tabs) await waitForDraft(tab, "Moss");
    // The event expires after half the replay window.
    for (const count of [100, 101]) await saveEvents(count, { type: "vote", community, target: community, value: 0 });
    await Promise.all([...tabs.map((tab) => tab.waitForEvent("load")), browserContext.unrouteAll({ behavior: "ignoreErrors" })]);
    for (const tab of tabs) assert.deepEqual(await readTexts(tab, REPLY_TEXTS), ["Moss"]);
    assert.equal(forum.readRows(`SELECT 1 FROM events WHERE target = '${target}'`).length, 1);
  });

  await runOnThread("forum-02: text is never cut", async (page) => {
    await getReplyInput(page).focus();
    await page.keyboard.insertText("a".repeat(5000));
    await page.getByRole("button", { name: "Reply" }).click();
    await page.getByText("Failed: the text has 5000 characters; the limit is 4000").waitFor();
    assert.equal((await getReplyInput(page).inputValue()).length, 5000);
    await submitForm(page, "Reply", { "Your reply": ` a\0${"👍".repeat(3997)}` });
    assert.deepEqual(await readTexts(page, REPLY_TEXTS), [` a\uFFFD${"👍".repeat(3997)}`]);
  });

  await runOnThread("forum-02: each tab's draft survives a vote, a reload and the tab", async (page, _, url) => {
    await getReplyInput(page).fill("First draft");
    const otherTab = await openTab(url);
    await getReplyInput(otherTab).fill("Second draft");
    await submitForm(page, "Upvote");
    await waitForDraft(page, "First draft");
    await otherTab.reload();
    await waitForDraft(otherTab, "Second draft");
    await otherTab.close();
    await submitForm(page, "Reply");
    await waitForDraft(page, "Second draft");
    assert.deepEqual(await readTexts(page, REPLY_TEXTS), ["First draft"]);
  });

  await runOnThread("forum-03: an outage has a plain message, and keeps the text", async (page) => {
    await page.route("**/federation", (route) => route.fulfill({ status: 502, body: "Bad Gateway" }), { times: 1 });
    await clickReply(page, "Ivy");
    await page.getByText("Failed: the servers are unavailable, so nothing was sent").waitFor();
    await submitForm(page, "Reply");
    assert.deepEqual(await readTexts(page, REPLY_TEXTS), ["Ivy"]);
  });

  await runOnThread("forum-03: a reply to a removed thread is refused, and its text stays visible", async (page, target) => {
    await saveEvents(1, { type: "removal", community, target });
    await clickReply(page, "Too late");
    await page.getByText("Failed: the thread is removed").waitFor();
    await page.reload();
    await waitForDraft(page, "Too late");
    assert.deepEqual([await readTexts(page, REPLY_TEXTS), await getReplyInput(page).isVisible()], [[], true]);
  });

  await runOnThread("forum-03: a new item is shown, also after 50 others", async (page, target) => {
    const [otherThreadIds] = await Promise.all([
      saveEvents(50, { type: "thread", community, title: "Popular", text: "" }),
      saveEvents(50, { type: "reply", community, target, text: "Earlier" }),
      saveEvents(50, { type: "community", title: "Other", text: "" }),
    ]);
    await Promise.all(otherThreadIds.map((target) => saveEvents(1, { type: "vote", community, target, value: 1 })));
    await submitForm(page, "Reply", { "Your reply": "Reply 51" });
    assert.deepEqual(await readTexts(page, "article:target p"), ["Reply 51"]);
    await page.goto(forum.url);
    await page.locator("aside").getByRole("link", { name: "Next page" }).click();
    await page.getByRole("link", { name: "Gardening" }).click();
    await submitForm(page, "Post", { Title: "Thread 51" });
    assert.deepEqual(await readTexts(page, "h3"), ["Thread 51"]);
  });

  await runOnThread("forum-02: a banned user is told so, and keeps the text", async (page) => {
    await saveEvents(1, { type: "ban", community, target: userKey, value: 1 });
    await clickReply(page, "Banned text");
    await page.getByText("Failed: you are banned from this community").waitFor();
    await page.reload();
    await waitForDraft(page, "Banned text");
    assert.equal(await getReplyInput(page).isVisible(), true);
  });
});
