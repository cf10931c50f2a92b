// The page calls a message saved or read only if it is, and drops no text silently.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { box, entry, message, openDevices, press, readable, Stage, say, until } from "./harness.js";

/** @typedef {import("playwright-core").Page} Page */

const stage = new Stage();
before(async () => {
  await stage.start();
  stage.signUp("bob");
});
after(() => stage.stop());

/**
 * Makes `me`, who has written to Bob.
 * @param {string} me
 */
function friend(me) {
  stage.signUp(me);
  stage.run(me, ["send", "@bob", "hello"]);
  return {
    /** @type {(count: number, name?: (at: number) => string) => void} */
    tell(count, name = (at) => `line ${at}`) {
      const lines = Array.from({ length: count }, (_, at) => name(at));
      stage.run("bob", ["send", `@${me}`, "--lines"], lines.join("\n"));
    },
    unread: () => stage.lines(me, ["chats"]).find((it) => it.title === "@bob").unread,
  };
}

/**
 * Opens a chat at one of its messages.
 * @param {Page} page
 * @param {string} text
 */
async function find(page, text) {
  await page.getByLabel("Search").fill(text);
  await page.getByRole("link", { name: `bob: ${text}` }).click();
  await readable(message(page, text).locator(".text"));
}

test("a file whose forward is refused is not called forwarded", async () => {
  friend("ada");
  const { chat } = JSON.parse(stage.run("bob", ["group", "create", "club", "ada"]));
  const file = join(stage.folder, "notes.bin");
  writeFileSync(file, Buffer.alloc(300_000, 7));
  stage.run("bob", ["send", "@ada", "the notes", "--file", file]);
  const page = await stage.open("ada");
  await entry(page, "club").waitFor();
  await entry(page, "@bob").click();
  await message(page, "the notes").press("f");
  await page.getByRole("combobox").selectOption(chat);
  stage.run("bob", ["group", "remove", chat, "ada"]);
  const dialog = page.getByRole("dialog");
  await press(dialog, "Forward");
  await dialog
    .getByRole("alert")
    .filter({ hasText: /\S/ })
    .or(page.getByText("Forwarded."))
    .waitFor();
  assert.equal(await page.getByText("Forwarded.").count(), 0);
});

test("an unblocking in the chat opens at the first message that was hidden", async () => {
  const { tell, unread } = friend("bea");
  const page = await stage.open("bea");
  await entry(page, "@bob").click();
  stage.run("bea", ["block", "bob"]);
  tell(8, (at) => `line ${at} ${"word ".repeat(150)}`);
  await press(page, "Unblock");
  await page.locator("article .text", { hasText: "line 7" }).waitFor();
  await until(() => unread() < 8);
  assert(unread() > 0);
  await readable(page.locator("article .text", { hasText: "line 0" }));
});

test("a send from a search result leaves unread what it skips", async () => {
  const { tell, unread } = friend("cy");
  tell(300, (at) => (at === 20 ? "needle" : `line ${at}`));
  const page = await stage.open("cy");
  await find(page, "needle");
  await until(() => unread() < 300);
  const left = unread();
  await say(page, "found it");
  await until(() => unread() < left);
  assert(unread() > 240);
});

test("a message that comes under a dialog does not take the window back to older unread ones", async () => {
  const { tell, unread } = friend("dee");
  tell(200, (at) => (at === 199 ? "needle" : `line ${at}`));
  const page = await stage.open("dee");
  await find(page, "needle");
  await until(() => unread() < 200);
  const left = unread();
  await press(page, "Details");
  await page.getByRole("dialog").waitFor();
  tell(1, () => "one more");
  await message(page, "one more").waitFor({ state: "attached" });
  await press(page, "Close");
  await readable(message(page, "one more").locator(".text"));
  await until(() => unread() <= left);
  assert.equal(unread(), left);
});

test("an edit whose message was deleted while the page was closed is offered until it is answered", async () => {
  friend("eli");
  const { id } = stage.lines("eli", ["history", "@bob"])[0];
  const page = await stage.open("eli");
  await entry(page, "@bob").click();
  await message(page, "hello").press("e");
  await box(page).fill("hello, with much care");
  const drafts = () => page.evaluate('import("/api.js").then((it) => it.all("drafts"))');
  await until(async () => (await drafts())[0]?.is_edit_typed);
  const url = page.url();
  await page.goto("about:blank");
  stage.run("eli", ["delete", "@bob", id]);
  await page.goto(url);
  const offer = page.getByLabel("The message that you were editing was deleted");
  await offer.waitFor();
  await page.reload();
  await press(offer, "Keep this text as a draft");
  await until(async () => (await box(page).inputValue()) === "hello, with much care");
  await until(async () => (await drafts())[0].dropped_edit === null);
});

/**
 * Has the device's storage fail for some commands.
 * @param {Page} page
 * @param {(command: any) => unknown} fails
 */
function fillDisk(page, fails) {
  const body = '{"error":"the disk is full","exit":1,"cause":"disk"}\n';
  return page.route("**/api/run", (route) =>
    fails(route.request().postDataJSON()) ? route.fulfill({ body }) : route.fallback(),
  );
}

test("the page opens although its waiting messages can't be listed", async () => {
  friend("fay");
  const page = await stage.open("fay");
  await entry(page, "@bob").click();
  await fillDisk(page, (command) => command === "unsent");
  await page.reload();
  await message(page, "hello").waitFor();
  await openDevices(page);
});

test("the browser asks before it leaves a draft that could not be stored", async () => {
  friend("gus");
  const page = await stage.open("gus");
  await entry(page, "@bob").click();
  await fillDisk(page, (command) => command.keep_draft);
  await box(page).fill("a long thought");
  const isAsked = () =>
    page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true })));
  await until(isAsked);
  await page.unrouteAll();
  await until(async () => !(await isAsked()));
});

test("the page tells the device that it is in sight, and then says that the cluster is silent", async () => {
  friend("hal");
  const page = await stage.open("hal");
  await page.waitForResponse((it) => it.request().postDataJSON() === "in_sight");
  const banner = page.getByText("Not up to date");
  await banner.waitFor({ state: "detached" });
  stage.signalNodes("SIGSTOP");
  await banner.waitFor().finally(() => stage.signalNodes("SIGCONT"));
  await banner.waitFor({ state: "detached" });
});
