// What the page says of an action or a setting stays true when things change behind it.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import {
  box,
  entry,
  message,
  openDevices,
  PHONE,
  press,
  readable,
  shot,
  until,
} from "./harness.js";
import { anotherTab, Site } from "./site.js";

/** @typedef {import("playwright-core").Page} Page */

const PHOTO = fileURLToPath(new URL("../../client/tests/images/place.jpg", import.meta.url));
const site = new Site();
before(async () => {
  await site.start();
  site.signUp("bob");
});
after(() => site.stop());

/**
 * Lets the device run the next such command, or not, and tells the page that it had no answer.
 * @param {Page} page
 * @param {(command: any) => unknown} matches
 * @param {boolean} isRun
 */
async function loseAnswer(page, matches, isRun) {
  let isLost = false;
  await page.route("**/api/run", async (route) => {
    if (isLost || !matches(route.request().postDataJSON())) return route.fallback();
    isLost = true;
    if (isRun) await route.fetch();
    await route.fulfill({ body: '{"exit":4,"error":"no answer came"}\n' });
  });
}

/** @type {(page: Page, label: string, hours?: string) => Promise<void>} */
async function remove(page, label, hours = "") {
  await press(page, `Remove ${label}`);
  await page.getByLabel("how many hours ago").fill(hours);
  await press(page.getByRole("dialog"), "Remove");
}

/** @type {(page: Page, command: string) => Promise<any>} */
const ask = (page, command) =>
  page.evaluate(`import("/api.js").then((it) => it.one("${command}"))`);
/** @param {Page} page */
const progress = (page) => page.getByLabel("Your devices").getByRole("status");
const isRemoval = (/** @type {any} */ it) => it.device?.remove && !it.device.remove.dry_run;

/** @type {(name: string, ...others: string[]) => Promise<Page>} */
async function withDevices(name, ...others) {
  site.signUp(name, "--device", name);
  for (const label of others) site.link(name, label);
  const page = await site.open(name);
  await openDevices(page);
  return page;
}

test("pressing Create again after a lost answer makes no second group", async (context) => {
  site.signUp("ada");
  const link = ["link", "ada", "--cluster", site.url, "--no-wait"];
  site.run("ada", ["device", "approve", JSON.parse(await site.runBeside("ada2", link)).code]);
  const page = await site.open("ada2", {}, ["--timeout", "3"]);
  context.after(() => site.cutOff(false));
  const groups = (/** @type {string} */ title) =>
    site.lines("bob", ["chats"]).filter((it) => it.title === title).length;
  for (const title of ["lost by the page", "lost by the line"]) {
    await press(page, "New group");
    await page.getByLabel("Group name").fill(title);
    await page.getByRole("dialog").getByLabel("Members").fill("bob");
    if (title.endsWith("page")) await loseAnswer(page, (it) => it.group?.create, true);
    else site.swallowsAfterBytes = 2000;
    await press(page, "Create");
    await page.locator("dialog .problem:not(:empty)").waitFor();
    assert.equal(groups(title), 1);
    site.cutOff(false);
    await until(async () => (await ask(page, "status")).current);
    await press(page, "Create");
    await readable(page.getByRole("heading", { name: title }));
    assert.equal(groups(title), 1);
  }
});

test("people who join in silence get their names with no reload", async (context) => {
  const joiners = Array.from({ length: 12 }, (_, at) => `joiner${at}`);
  for (const name of ["ivy", ...joiners]) site.signUp(name);
  const { chat } = JSON.parse(site.run("bob", ["group", "create", "club", "ivy"]));
  const link = ["link", "ivy", "--cluster", site.url, "--no-wait"];
  site.run("ivy", ["device", "approve", JSON.parse(await site.runBeside("ivy2", link)).code]);
  const page = await site.open("ivy2", PHONE, []);
  await entry(page, "club").click();
  await page.getByText("@bob added @ivy").waitFor();
  await press(page, "Details");
  // The names then come well after the page has read the new list.
  site.delayMs = 300;
  context.after(() => Object.assign(site, { delayMs: 0 }));
  await until(async () => (await ask(page, "status")).current);
  await site.runBeside("bob", ["group", "add", chat, ...joiners]);
  const rows = page.getByRole("dialog").getByRole("listitem").filter({ hasText: "@joiner" });
  await until(async () => (await rows.count()) === 12);
  await rows.last().scrollIntoViewIfNeeded();
  await readable(page.getByRole("dialog").getByText("@joiner9"));
  await readable(page.getByRole("button", { name: "Close" }));
  await shot(page, "members");
  await press(page, "Close");
  await readable(page.getByText("changes to the group"));
});

test("a removal that is finished elsewhere is called done, although another request waits", async () => {
  const page = await withDevices("bea", "bea2", "bea3");
  assert.throws(() => site.run("bea", ["policy", "set", "--revoke", "2"]), { status: 5 });
  site.run("bea2", ["proposal", "sign", site.lines("bea2", ["proposal", "list"])[0].proposal]);
  assert.throws(() => site.run("bea", ["policy", "set", "--grant", "3"]), { status: 5 });
  await remove(page, "bea3");
  await progress(page).getByText("This has to wait").waitFor();
  site.run("bea2", ["device", "remove", "bea3"]);
  await readable(progress(page).getByText("Removal confirmed"));
});

test("a removal whose answer was lost is called done", async () => {
  const page = await withDevices("cy", "cy2");
  await loseAnswer(page, isRemoval, true);
  await remove(page, "cy2", "2");
  await readable(progress(page).getByText("Removal confirmed"));
  await page
    .getByText(/not undone yet|not confirmed|No answer came/i)
    .waitFor({ state: "detached" });
});

test("repeating a removal with hours takes back the word that its settings are not undone", async () => {
  const page = await withDevices("dee", "dee2");
  await loseAnswer(page, isRemoval, false);
  await remove(page, "dee2", "2");
  await readable(page.getByText("not undone yet"));
  await press(page.getByRole("dialog"), "Remove");
  await readable(progress(page).getByText("Removal confirmed"));
  await page.getByText("not undone yet").waitFor({ state: "detached" });
});

test("notifications are shown as on when the app starts offline, and alike in two tabs", async (context) => {
  const { page } = await site.join("eli", { permissions: ["notifications"] });
  await openDevices(page);
  const state = page.getByLabel("Notifications");
  await state.getByText("even while the app is closed").waitFor();
  const tab = await anotherTab(page);
  await press(tab, "Mute");
  await state.getByText("They are off").waitFor();
  await press(page, "Notify me");
  await readable(tab.getByRole("button", { name: "Mute" }));
  for (const it of [page, tab]) await it.getByText("even while the app is closed").waitFor();
  await tab.close();
  site.cutOff(true);
  context.after(() => site.cutOff(false));
  await page.reload();
  await state.scrollIntoViewIfNeeded();
  await readable(state.getByText("even while the app is closed"));
});

test("a photo with no caption offers no Copy, and adding a blocked name asks first", async () => {
  site.signUp("fay");
  site.run("fay", ["send", "@bob", "--file", PHOTO]);
  const page = await site.open("fay", PHONE);
  await entry(page, "@bob").click();
  await page.getByLabel("Actions").press("Enter");
  await readable(page.getByRole("dialog").getByText("Forward"));
  await shot(page, "sheet");
  assert.equal(await page.getByRole("button", { name: "Copy" }).count(), 0);
  await press(page, "Close");

  site.run("fay", ["block", "bob"]);
  await page.getByLabel("Back to chats").click();
  await page.getByRole("link", { name: "People" }).click();
  await page.getByLabel("Add a contact").fill("@Bob");
  await press(page, "Add");
  await readable(page.getByText("Adding them as a contact ends the block"));
  assert.match(site.run("fay", ["contact", "list"]), /blocked/);
  await press(page, "Unblock and add");
  await page.getByLabel("Contacts and blocks").getByText("contact", { exact: true }).waitFor();
});

test("a closed account's page says so, and offers no way to write", async () => {
  site.signUp("gus");
  site.run("bob", ["send", "@gus", "hello"]);
  const page = await site.open("gus", PHONE);
  await entry(page, "@bob").click();
  await page.getByRole("button", { name: "Accept" }).waitFor();
  site.run("operator", [
    "cluster",
    "--operator",
    join(site.folder, "dev", "operator"),
    "account",
    "close",
    "gus",
  ]);
  await readable(page.locator(".banner").getByText("has closed this account"));
  await box(page).waitFor({ state: "hidden" });
  assert.equal(await page.getByRole("button", { name: /Accept|Block|Send/ }).count(), 0);
  await readable(message(page, "hello").locator(".text"));
});

test("an invitation for a name fills that in, and the shares come with a warning", async () => {
  const operator = ["cluster", "--operator", join(site.folder, "dev", "operator")];
  const { link } = JSON.parse(
    site.run("operator", [...operator, "invite", "--link", "--name", "hal"]),
  );
  const terms = new URLSearchParams(link.split("#")[1]);
  const page = await site.blank(PHONE);
  await page.goto(`${site.url}&name=${terms.get("name")}&invitation=${terms.get("invitation")}`);
  await press(page, "Create an account");
  assert.equal(await page.getByLabel("Your name").inputValue(), "hal");
  await press(page, "Continue");
  await readable(page.getByText("Never send them to anyone"));
  await shot(page, "shares");
  assert.match(await page.locator(".shares code").first().innerText(), /^acquire /);
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify(localStorage)), /name=|invitation=/);
});
