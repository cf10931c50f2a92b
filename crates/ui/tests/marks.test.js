// Unread messages, mentions, names and the archive, as the device reports them.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { box, entry, message, PHONE, press, readable, Stage, until } from "./harness.js";

const stage = new Stage();
before(async () => {
  await stage.start();
  for (const name of ["bob", "carol"]) stage.signUp(name);
});
after(() => stage.stop());

/**
 * Makes `me` and a group of it, Bob and Carol, which is called "club" there.
 * @type {(me: string, ...more: string[]) => {chat: string, listed: () => any}}
 */
function club(me, ...more) {
  for (const name of [me, ...more]) stage.signUp(name);
  const { chat } = JSON.parse(stage.run(me, ["group", "create", "club", "bob", "carol", ...more]));
  for (const name of ["bob", "carol"]) stage.run(name, ["accept", chat]);
  return { chat, listed: () => stage.lines(me, ["chats"]).find((it) => it.chat === chat) };
}

test("what a block has hidden is unread after the unblocking", async () => {
  const { chat, listed } = club("ada");
  stage.run("ada", ["block", "bob"]);
  stage.run("bob", ["send", chat, "hidden, @ada"]);
  stage.run("carol", ["send", chat, "shown"]);
  const page = await stage.open("ada", PHONE);
  await entry(page, "club").getByText("shown").click();
  await until(() => listed().unread === 0);
  await page.getByLabel("Back to chats").click();
  stage.run("ada", ["unblock", "bob"]);
  await readable(entry(page, "club").getByLabel("You are mentioned"));
  assert.equal(listed().unread, 1);
});

test("a message that comes under a dialog is read only once that is closed", async () => {
  const { chat, listed } = club("bea");
  const page = await stage.open("bea", PHONE);
  await entry(page, "club").click();
  await press(page, "Details");
  /** @type {unknown[]} */
  const reports = [];
  page.on("request", (it) => it.postData()?.startsWith('{"seen"') && reports.push(it.postData()));
  for (const text of ["one", "two"]) {
    stage.run("bob", ["send", chat, text]);
    await message(page, text).waitFor({ state: "attached" });
  }
  assert.deepEqual([reports, listed().unread], [[], 2]);
  await press(page, "Close");
  await readable(message(page, "two").locator(".text"));
  await until(() => listed().unread === 0);
});

test("a jump to a found message leaves the unread ones before it unread, and a reload forgets it", async () => {
  const { chat, listed } = club("cy");
  const lines = Array.from({ length: 200 }, (_, at) => (at === 49 ? "needle" : `line ${at}`));
  stage.run("bob", ["send", chat, "--lines"], lines.join("\n"));
  const { first_unread } = listed();
  const page = await stage.open("cy", PHONE);
  await page.getByLabel("Search").fill("needle");
  await page.getByRole("link", { name: "bob: needle" }).click();
  await readable(message(page, "needle").locator(".text"));
  await until(() => listed().unread < 200);
  assert.equal(listed().first_unread, first_unread);
  assert(listed().unread > 170);
  await page.reload();
  await readable(message(page, "line 0").locator(".text"));
});

test("a muted group that a mention has brought back stays, whatever becomes of that message", async () => {
  const { chat, listed } = club("eli");
  stage.run("eli", ["mute", chat]);
  const page = await stage.open("eli");
  /** @type {[string, (id: string) => unknown][]} Each fate, after the line that shows it in the list. */
  const fates = [
    ["(deleted", (id) => stage.run("bob", ["delete", chat, id])],
    ["never mind", (id) => stage.run("bob", ["edit", chat, id, "never mind"])],
    ["No messages yet", () => stage.run("eli", ["block", "bob"])],
  ];
  for (const [line, befall] of fates) {
    stage.run("eli", ["archive", chat]);
    await page.getByText("Archived (1)").waitFor();
    const { id } = JSON.parse(stage.run("bob", ["send", chat, "look, @eli"]));
    await entry(page, "club").getByText("look, @eli").waitFor();
    befall(id);
    await readable(entry(page, "club").getByText(line));
  }
  stage.run("eli", ["archive", chat]);
  stage.run("bob", ["send", chat, "still there, @eli?"]);
  assert.equal(listed().archived, true);
});

test("the page marks what the device counts as a mention, and a pick mentions one person", async () => {
  const { chat } = club("fay", "sam", "sam.", "mary-ann");
  const page = await stage.open("fay");
  await entry(page, "club").click();
  for (const [text, marks] of Object.entries({
    "🎉 _@bob_": ["@bob"],
    "w/@Bob and https://a.example/@carol": ["@Bob"],
    "@bob@example.org": [],
  })) {
    stage.run("carol", ["send", chat, text]);
    await readable(message(page, text).locator(".text"));
    assert.deepEqual(await message(page, text).locator(".mention").allInnerTexts(), marks);
  }
  await box(page).pressSequentially("@sa");
  await page.getByRole("option", { name: "@sam.", exact: true }).click();
  await box(page).pressSequentially("look\n");
  await readable(page.locator(".mine .mention").getByText("@sam.", { exact: true }));
  const isMentioned = (/** @type {string} */ name) =>
    stage.lines(name, ["history", chat]).at(-1).mentions_me === true;
  assert.deepEqual(["sam", "sam."].map(isMentioned), [false, true]);

  await box(page).fill("@mry-ann hi");
  for (const key of ["Home", "ArrowRight", "ArrowRight", "a", "Tab"]) await box(page).press(key);
  assert.equal(await box(page).inputValue(), "@mary-ann hi");
});

test("a mention that an edit adds to a read message is marked until the chat is opened", async () => {
  const { chat, listed } = club("zoe");
  const { id } = JSON.parse(stage.run("bob", ["send", chat, "lunch?"]));
  await until(() => listed().unread === 1);
  stage.run("zoe", ["read", chat]);
  const page = await stage.open("zoe", PHONE);
  stage.run("bob", ["edit", chat, id, "lunch, @zoe?"]);
  await readable(entry(page, "club").getByLabel("You are mentioned"));
  await entry(page, "club").click();
  await until(() => listed().unread === 0);
});
