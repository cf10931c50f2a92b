// One account's whole life in browsers, with no native device anywhere.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { entry, fillDialog, firstRun, message, press, say, sign, until } from "./harness.js";
import { Site } from "./site.js";

/** @typedef {import("playwright-core").Page} Page */

const site = new Site();
before(() => site.start());
after(() => site.stop());

/** @param {Page} page */
function openDevices(page) {
  return page.getByRole("link", { name: "Devices" }).click();
}

/**
 * Asks to link a new browser, and approves that in `member`.
 * @param {Page} member
 * @param {string} label
 */
async function link(member, label) {
  const page = await site.browse(label, { permissions: ["notifications"] });
  await firstRun(page, "Link to my account", { "Your name": "ada", "device's name": label });
  await openDevices(member);
  await member.getByLabel("Link code").fill(await page.locator("code.secret").innerText());
  await press(member, "Approve");
  return page;
}

/** @param {Page} page */
async function subscribed(page) {
  await openDevices(page);
  await page.getByText("You are notified even while the app is closed.").waitFor();
}

/**
 * Checks that the open chat has just these texts, in this order.
 * @param {Page} page
 * @param {string[]} texts
 */
async function assertHistory(page, texts) {
  for (const text of texts) await message(page, text).waitFor();
  assert.deepEqual(await page.locator("article .text").allInnerTexts(), texts);
}

test("sign up, link, chat through faults, be woken, remove a stolen phone, and recover all", async () => {
  const [{ page: ada, shares }, { page: bob }] = await Promise.all([
    site.join("ada"),
    site.join("bob"),
  ]);
  /** @type {string[]} */
  const said = [];
  /** @type {(page: Page, text: string) => Promise<void>} */
  const write = (page, text) => {
    said.push(text);
    return say(page, text);
  };
  await fillDialog(ada, "New chat", { "Their name": "bob" });
  await write(ada, "hello");
  await bob.getByText("@ada", { exact: true }).click();
  await press(bob, "Accept");
  await write(bob, "hello yourself");

  const phone = await link(ada, "phone");
  await entry(phone, "@bob").click();
  await assertHistory(phone, said);
  const tablet = await link(ada, "tablet");
  await entry(tablet, "@bob").waitFor();
  // From now on, a new device needs two signatures.
  const laptop = await link(ada, "laptop");
  await openDevices(phone);
  await sign(phone);
  await entry(laptop, "@bob").waitFor();
  await subscribed(laptop);
  await laptop.close();
  const wakeLaptop = () => site.push.deliver(laptop.context(), "laptop");
  for (const page of [ada, phone, tablet]) await entry(page, "@bob").click();

  site.signalNodes("SIGKILL", 1);
  await write(phone, "without a node");
  await Promise.all([site.killFront(), write(bob, "while the front dies")]);
  await write(tablet, "through the other front");
  for (const page of [ada, bob, phone, tablet]) await assertHistory(page, said);
  assert.equal(await wakeLaptop(), "Lanternpost: New message");

  await openDevices(ada);
  await press(ada, "Remove phone");
  await press(ada.getByLabel("Remove phone?", { exact: true }), "Remove");
  await ada.getByText("Removal confirmed").waitFor();
  await phone.locator(".banner").getByText("This device was removed by ada").waitFor();
  assert.match(await wakeLaptop(), /One of your devices was removed/);
  const beforeRemoval = [...said];
  await write(bob, "not for the thief");
  await message(tablet, "not for the thief").waitFor();
  await phone.reload();
  await assertHistory(phone, beforeRemoval);

  await Promise.all([ada, phone, tablet, laptop].map((page) => page.context().close()));
  const found = await site.browse("found");
  await firstRun(found, "Recover my account", { "Recovery shares": shares.slice(1).join("\n") });
  await entry(found, "@bob").click();
  await assertHistory(found, said);
  await write(found, "back again");
  await assertHistory(bob, said);
});

test("a closed app shows a message's text once asked to, but not with a passphrase or from a muted chat", async (context) => {
  let { page } = await site.join("ida", { permissions: ["notifications"] });
  const profile = page.context();
  for (const name of ["jan", "kit"]) {
    site.signUp(name);
    await fillDialog(page, "New chat", { "Their name": name });
    await page.getByRole("heading", { name: `@${name}` }).waitFor();
    await say(page, `hello ${name}`);
  }
  await press(page, "Details");
  await press(page, "Mute chat");
  await page.locator("dialog").waitFor({ state: "detached" });
  await entry(page, "@kit").getByText("muted").waitFor();
  await subscribed(page);
  await press(page, "Show previews");
  await press(page, "Show them");
  await page.getByText("Hide previews").waitFor();
  // A closed page's worker can run on for a moment.
  const close = () => page.close().then(() => site.cutOff(true));
  context.after(() => site.cutOff(false));
  // A message that comes before the cluster has seen the device leave is not carried.
  await until(async () => {
    await close();
    site.run("kit", ["send", "@ida", "muted"]);
    site.run("jan", ["send", "@ida", "Grüße from the mill"]);
    const shown = await site.push.deliver(profile, "ida");
    assert.match(shown, /^@jan: (Grüße from the mill|New message)$/);
    site.cutOff(false);
    page = await profile.newPage();
    await page.goto(new URL(site.url).origin);
    await subscribed(page);
    return shown.endsWith("mill");
  });

  await fillDialog(page, "Passphrase", { "New passphrase": "owl", "Once more": "owl" });
  await close();
  site.run("jan", ["send", "@ida", "Under the bridge"]);
  assert.equal(await site.push.deliver(profile, "ida"), "Lanternpost: New message");
});

test("a subscription that the browser has ended is replaced at the next catch-up", async (context) => {
  const { page } = await site.join("lia", { permissions: ["notifications"] });
  site.signUp("max");
  await fillDialog(page, "New chat", { "Their name": "max" });
  await page.getByRole("heading", { name: "@max" }).waitFor();
  await say(page, "hello");
  await subscribed(page);
  await page.evaluate(
    'pushName = "anew"; void (PushManager.prototype.getSubscription = async () => null)',
  );
  context.after(() => site.cutOff(false));
  site.cutOff(true);
  await page.getByText("Connecting and catching up").waitFor();
  site.cutOff(false);
  await until(() => page.evaluate("PushManager.prototype.getSubscription().then(Boolean)"));
  await page.evaluate('navigator.locks.request("wakeups", () => {})');
  await page.close();
  site.cutOff(true);
  site.run("max", ["send", "@lia", "are you there?"]);
  assert.equal(await site.push.deliver(page.context(), "anew"), "Lanternpost: New message");
});

test("the committed module signs up and sends", async (context) => {
  const released = new Site();
  context.after(() => released.stop());
  await released.start([], "");
  released.signUp("dan");
  const { page } = await released.join("cyd");
  await fillDialog(page, "New chat", { "Their name": "dan" });
  await say(page, "from the release");
  assert.match(released.run("dan", ["history", "@cyd"]), /from the release/);
});

test("a browser opens more epochs at once than a process would without threads", async () => {
  const shares = site.signUp("eli");
  site.signUp("fox");
  site.run("eli", ["send", "@fox", "long ago"]);
  for (let epoch = 0; epoch < 70; epoch++) site.run("eli", ["rotate"]);
  const page = await site.browse("eli");
  await firstRun(page, "Recover my account", { "Recovery shares": shares.join("\n") });
  await entry(page, "@fox").click();
  await message(page, "long ago").waitFor();
});

test("a browser follows its app to a front with a new address", async () => {
  site.signUp("hob");
  const { page } = await site.join("gil");
  await fillDialog(page, "New chat", { "Their name": "hob" });
  await say(page, "before the move");
  await until(() => page.evaluate(() => navigator.serviceWorker.controller !== null));
  for (const keepsHeaders of [true, false]) {
    await site.moveFront(keepsHeaders);
    await page.evaluate(async () => void (await (await navigator.serviceWorker.ready).update()));
    await Promise.all([page.waitForEvent("load"), press(page, "Restart")]);
    await say(page, keepsHeaders ? "under the host's old policy" : "after the move");
  }
});

test("an app for no cluster takes a front's new link, opened or pasted, and no other cluster's", async (context) => {
  const open = Object.assign(new Site(), { namesCluster: false });
  context.after(() => open.stop());
  await open.start();
  open.signUp("lou");
  const { page } = await open.join("kay");
  await fillDialog(page, "New chat", { "Their name": "lou" });
  await say(page, "before the move");

  await open.moveFront();
  await page.goto(open.url);
  await press(page, "Connect");
  await entry(page, "@lou").click();
  await say(page, "by an opened link");

  await open.moveFront();
  await openDevices(page);
  await press(page, "Use a new link");
  await page.getByLabel("Cluster link").fill(site.url);
  await press(page, "Connect");
  await page.getByText("That link is for another cluster.").waitFor();
  await page.getByLabel("Cluster link").fill(` ${open.url}`);
  await press(page, "Connect");
  await page.getByText(`connects through ${open.url.split("front=http://")[1]}.`).waitFor();
  await page.reload();
  await entry(page, "@lou").click();
  await say(page, "by a pasted link");
});
