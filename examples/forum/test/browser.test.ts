import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser, readTexts, startCluster, startForum, submitForm, TEST_OPTIONS } from "./support.js";

const MARKUP = `</textarea>"><img src=x onerror=alert(1)><script>alert(1)</script> '; DROP TABLE events; -- é 👍`;
const MARKUP_NAME = `"><b>Bob</b>`;

test("two users register, post, reply, vote, moderate and ban", TEST_OPTIONS, async (context) => {
  const [cluster, browser] = await Promise.all([startCluster(context), launchBrowser(context)]);
  const forum = await startForum(context, cluster);
  const errors: string[] = [];
  const registerUser = async (name: string) => {
    const page = await browser.newPage();
    page.setDefaultTimeout(TEST_OPTIONS.timeout / 2);
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => /Content Security Policy/.test(message.text()) && errors.push(message.text()));
    await page.goto(forum.url);
    await submitForm(page, "Register", { "Your name": name });
    assert.deepEqual(await readTexts(page, "header bdi"), [name]);
    return page;
  };
  const [alice, bob] = await Promise.all([registerUser("Alice"), registerUser(MARKUP_NAME)]);

  await submitForm(alice, "Create community", { "Community name": "Gardening", Description: MARKUP });
  await alice.getByRole("link", { name: "Gardening" }).click();
  await submitForm(alice, "Post", { Title: MARKUP, Text: "What grows in the shade?" });
  await alice.getByRole("link", { name: MARKUP }).click();
  await alice.getByLabel("Your reply").fill("   ");
  await alice.getByRole("button", { name: "Reply" }).click();
  await alice.getByText("Failed: the text is empty").waitFor();

  await bob.goto(alice.url());
  await submitForm(bob, "Reply", { "Your reply": MARKUP });
  await submitForm(bob, "Upvote", {}, bob.locator("article").first());
  await alice.reload();
  await submitForm(alice, "Downvote", {}, alice.locator("article").last());
  assert.deepEqual(await readTexts(alice, ".score"), ["1", "-1"]);
  assert.deepEqual(await readTexts(alice, "h3, .replies article p, .replies bdi, aside p"), [MARKUP, MARKUP, MARKUP_NAME, MARKUP]);
  assert.equal(await alice.locator("main img, main script, bdi *").count(), 0);
  assert.equal(await bob.getByRole("button", { name: /Remove|Ban/ }).count(), 0);

  // The page of the banned user still has the form, so the replica must ignore the event.
  await submitForm(alice, "Ban");
  await bob.getByLabel("Your reply").fill("During the ban");
  await bob.getByRole("button", { name: "Reply" }).click();
  await bob.getByText("Failed: you are banned from this community").waitFor();
  await bob.reload();
  assert.deepEqual(await readTexts(bob, ".notice"), ["You are banned from this community."]);
  await submitForm(alice, "Remove", {}, alice.locator(".replies"));
  await submitForm(alice, "Lift ban");
  await bob.reload();
  await submitForm(bob, "Reply", { "Your reply": "After the ban" });
  assert.deepEqual(await readTexts(bob, ".replies article p"), ["After the ban"]);

  await bob.locator("header .account").click();
  await submitForm(bob, "Save profile", { "About you": MARKUP });
  assert.deepEqual(await readTexts(bob, "article p, aside h2, aside p"), ["After the ban", MARKUP_NAME, MARKUP]);
  assert.deepEqual([await bob.getByLabel("Display name").inputValue(), await bob.getByLabel("About you").inputValue()], [MARKUP_NAME, MARKUP]);
  assert.deepEqual(errors, []);
});
