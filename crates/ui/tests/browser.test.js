// Two people and their devices, in a real browser on a real cluster.
//
// LANTERNPOST names the binary, CHROMIUM the browser, SCREENSHOTS a folder for pictures,
// MESSAGES the length of the long chat, and PATIENCE_MS how long any step may take.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import {
  entry,
  fillDialog,
  firstRun,
  message,
  openDevices,
  press,
  Stage,
  say,
  shot,
  until,
} from "./harness.js";

/** @typedef {import("playwright-core").Page} Page */

const PHONE = { viewport: { width: 390, height: 760 }, hasTouch: true, isMobile: true };
const HOSTILE = `<img src=x onerror="throw 1"><script>throw 2</script> &amp; שלום 👩‍👩‍👧`;

const stage = new Stage();
before(() => stage.start());
after(() => stage.stop());

/**
 * @param {Page} page
 * @param {string} button
 */
async function downloaded(page, button) {
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, button)]);
  return readFileSync(await download.path(), "utf8");
}

test("sign up, link, chat, make a group, remove a device, recover", async () => {
  const alice = await stage.open("alice");
  await alice.getByText("Create an account").waitFor();
  await shot(alice, "welcome");
  await firstRun(alice, "Create an account", { "Your name": "alice", "device's name": "laptop" });
  const kit = await downloaded(alice, "Download the kit");
  await shot(alice, "shares");
  await press(alice, "I have saved them");

  const bob = await stage.open("bob", { colorScheme: "dark" }, []);
  await press(bob, "Create an account");
  await bob.getByLabel("Cluster file").setInputFiles(stage.clusterFile);
  await bob.getByLabel("Your name").fill("alice");
  await press(bob, "Continue");
  await bob.getByText("is taken").waitFor();
  await bob.getByLabel("Your name").fill("bob");
  await press(bob, "Continue");
  await press(bob, "I have saved them");

  await fillDialog(alice, "New chat", { "Their name": "bob" });
  await say(alice, "Lantern walk on Friday?");
  await entry(bob, "@alice").getByText("request").click();
  await message(bob, "Lantern walk on Friday?").waitFor();
  await shot(bob, "request");
  await press(bob, "Accept");
  await say(bob, HOSTILE);
  await message(alice, HOSTILE).waitFor();
  assert.equal(await alice.locator("article img, article script").count(), 0);
  await say(bob, "Yes! I'll start a group.");

  const phone = await stage.open("phone", PHONE);
  await firstRun(phone, "Link to my account", { "Your name": "alice", "device's name": "phone" });
  const code = await phone.locator("code").innerText();
  await shot(phone, "link-code");
  await openDevices(alice);
  await alice.getByLabel("Link code").fill(code);
  await press(alice, "Approve");
  await entry(phone, "@bob").click();
  await message(phone, "Lantern walk on Friday?").waitFor();
  await phone.getByLabel("Back to chats").click();

  await fillDialog(bob, "New group", { "Group name": "Lantern walk", Members: "alice" });
  await say(bob, "Sunset is at 6:40, so let's meet at the old bridge at six.");
  await say(bob, "I'll bring teh tea");
  await entry(phone, "Lantern walk").getByText("2", { exact: true }).waitFor();
  await shot(phone, "phone-chats");
  await entry(alice, "Lantern walk").click();
  await entry(phone, "Lantern walk").locator(".badge:not(:empty)").waitFor({ state: "detached" });

  // By keyboard alone: edit, reply, react, delete.
  await bob.keyboard.press("ArrowUp");
  await bob.keyboard.press("e");
  await say(bob, "I'll bring the tea and spare candles 🕯️");
  await bob.getByText("Editing", { exact: true }).waitFor({ state: "detached" });
  await message(alice, "I'll bring the tea and spare candles 🕯️").getByText("edited").waitFor();
  for (const key of ["ArrowUp", "ArrowUp", "r"]) await alice.keyboard.press(key);
  await say(alice, "Six works. Which side of the river?");
  await message(bob, "Six works. Which side of the river?").getByText("Sunset is").waitFor();
  await say(bob, "The mill side, by the big willow.");
  await message(alice, "The mill side, by the big willow.").waitFor();
  for (const key of ["ArrowUp", "+", "Enter"]) await alice.keyboard.press(key);
  await bob.getByRole("button", { name: "👍 1" }).waitFor();
  await say(alice, "See you there. The paper lanterns are nearly dry! 🏮");
  await shot(alice, "chat");
  await say(bob, "wrong chat");
  for (const key of ["ArrowUp", "Delete", "Enter"]) await bob.keyboard.press(key);
  await alice.getByRole("log").getByText("This message was deleted.").waitFor();
  await bob.getByLabel("Delete this message?", { exact: true }).waitFor({ state: "detached" });

  await entry(phone, "Lantern walk").click();
  await say(phone, "On my way");
  assert(await phone.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  await shot(phone, "phone-chat");
  await press(alice, "Details");
  await shot(alice, "group");
  const exported = await downloaded(alice, "Export as text");
  assert(exported.includes("bob: The mill side") && !exported.includes("wrong chat"));
  await press(alice, "Verify");
  await alice.getByText("Compare this safety number").waitFor();
  await shot(alice, "safety");
  await press(alice, "The numbers match");
  await alice.getByRole("dialog", { name: "@bob" }).waitFor({ state: "detached" });
  await alice.keyboard.press("Escape");
  await alice.getByRole("link", { name: "People" }).click();
  await alice.getByLabel("Contacts and blocks").getByText("verified", { exact: true }).waitFor();
  await shot(alice, "people");

  await openDevices(alice);
  await press(alice, "Remove phone");
  await alice.getByText("It keeps what it already holds").waitFor();
  await shot(alice, "remove");
  await press(alice, "Remove");
  await alice.getByText("Removal confirmed").waitFor();
  // The dialog stays in the page for a moment after it has closed, and so does the device's row.
  for (const label of ["Remove phone?", "Remove phone"])
    await alice.getByLabel(label, { exact: true }).waitFor({ state: "detached" });
  await shot(alice, "devices");
  await phone.locator(".banner").getByText("This device was removed by laptop").waitFor();
  await say(bob, "After the removal");
  await entry(alice, "Lantern walk").getByText("After the removal").waitFor();
  assert.equal(await phone.getByText("After the removal").count(), 0);
  await shot(phone, "phone-removed");

  const spare = await stage.open("spare");
  await firstRun(spare, "Recover my account", { "Recovery shares": kit });
  await entry(spare, "Lantern walk").click();
  await message(spare, "On my way").waitFor();
  await say(spare, "Back again");
  await message(bob, "Back again").waitFor();
  await alice.locator(".banner").getByText("This device was removed by recovery").waitFor();

  const stranger = await stage.blank();
  await stranger.goto(bob.url());
  await stranger.getByText("Open the link").waitFor();
});

test("a long chat opens, pages and searches with a bounded page", async (context) => {
  const count = Number(process.env.MESSAGES ?? 3000);
  stage.run("carol", ["signup", "carol", "--cluster", stage.clusterFile]);
  stage.run("dave", ["signup", "dave", "--cluster", stage.clusterFile]);
  const texts = Array.from(
    { length: count },
    (_, at) => `note ${at}: the quick brown fox jumps over the lazy dog`,
  );
  texts[100] = "the needle";
  stage.run("dave", ["send", "@carol", "--lines"], texts.join("\n"));
  stage.run("carol", ["chats"]);
  const page = await stage.open("carol");
  await entry(page, "@dave").waitFor();

  /** Milliseconds from an action until its result is in the page and a frame has been drawn. */
  const timed = (/** @type {"open" | "search"} */ action) =>
    page.evaluate(async (action) => {
      const [box, start] = [document.querySelector("input"), performance.now()];
      const link = document.querySelector('nav a[href^="#/chat/"]')?.getAttribute("href") ?? "";
      if (action === "open") location.hash = link;
      else if (box) Object.assign(box, { value: "needle" }).dispatchEvent(new Event("input"));
      const result = action === "open" ? "article" : `nav a[href^="${link}/"]`;
      while (!document.querySelector(result)) await new Promise(requestAnimationFrame);
      await new Promise((drawn) => setTimeout(drawn));
      return Math.round(performance.now() - start);
    }, action);
  context.diagnostic(
    `${count} messages: open ${await timed("open")} ms, search ${await timed("search")} ms`,
  );

  await page.getByText("dave: the needle").click();
  await message(page, "the needle").waitFor();
  await shot(page, "search");
  // From the needle's window down, a step at a time, with none skipped.
  for (let at = 159; at < 1000; at += 60) {
    await message(page, texts[at] ?? "").evaluate((node) => node.scrollIntoView());
  }
  const shown = await page.locator("article .text").allInnerTexts();
  const first = texts.indexOf(shown[0] ?? "");
  assert.deepEqual(shown, texts.slice(first, first + 300));
  await press(page, "Latest ↓");
  await message(page, texts.at(-1) ?? "").waitFor();
});

test("a device that is behind does not call a removal confirmed", async () => {
  stage.run("ida", ["signup", "ida", "--cluster", stage.clusterFile]);
  const link = ["link", "ida", "--cluster", stage.clusterFile, "--device", "old", "--no-wait"];
  stage.run("ida", ["device", "approve", JSON.parse(stage.run("ida-old", link)).code]);
  const page = await stage.open("ida");
  // A real removal is confirmed too soon to catch, so the page is told of a slow one.
  let [current, asked] = [false, 0];
  await page.route("**/api/run", async (route) => {
    const command = route.request().postDataJSON();
    if (command.device?.remove && !command.device.remove.dry_run) {
      await route.fetch();
      return route.fulfill({ body: '{"status":"removing"}\n{"exit":4}\n' });
    }
    if (command !== "status" || current) return route.fallback();
    const body = await (await route.fetch()).text();
    await route.fulfill({ body: body.replaceAll('current":true', 'current":false') });
    asked++;
  });
  await openDevices(page);
  await press(page, "Remove old");
  await press(page, "Remove");
  await page.getByText(/^Remove old: Remov(ing…|al confirmed)/).waitFor();
  for (const enough = asked + 2; asked < enough; await page.waitForTimeout(100)) {
    assert.equal(await page.getByText("Removal confirmed").count(), 0);
  }
  current = true;
  await page.getByText("Removal confirmed").waitFor();
});

test("a removal that is confirmed after a wait says that the backup has stopped", async () => {
  stage.signUp("hana");
  stage.link("hana", "hana-old");
  const page = await stage.open("hana");
  // The page is told of a slow removal, and of a cluster whose backup has stopped.
  await page.route("**/api/run", async (route) => {
    const { device } = route.request().postDataJSON();
    const removes = device?.remove && !device.remove.dry_run;
    if (!removes && device !== "confirm") return route.fallback();
    const real = await (await route.fetch()).text();
    const body = removes
      ? '{"status":"removing"}\n{"exit":4}\n'
      : real.replace('"status":"confirmed"', '"status":"confirmed","backed_up":false');
    await route.fulfill({ body });
  });
  await openDevices(page);
  await press(page, "Remove hana-old");
  await press(page.getByRole("dialog"), "Remove");
  const line = page.getByText(/^Remove hana-old: Removal confirmed/);
  assert.match(await line.innerText(), /backup has stopped/);
});

/**
 * Answers removals as a device does whose cluster's ledger is down, and makes none.
 * @param {import("playwright-core").Page} page
 */
async function awaitLedger(page) {
  await page.route("**/api/run", async (route) => {
    const command = route.request().postDataJSON();
    const removal = command.device?.remove ?? command.group?.remove;
    if (removal && !removal.dry_run) {
      return route.fulfill({ body: '{"exit":4,"error":"barred, not yet confirmed"}\n' });
    }
    if (command !== "status") return route.fallback();
    const real = await (await route.fetch()).text();
    await route.fulfill({ body: real.replace('"removing":false', '"removing":true') });
  });
}

test("a removal that waited for the ledger is no longer called barred once the device is out", async (context) => {
  stage.signUp("iris");
  stage.link("iris", "iris-old");
  const page = await stage.open("iris");
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await awaitLedger(page);
  await openDevices(page);
  await press(page, "Remove iris-old");
  await press(page.getByRole("dialog"), "Remove");
  await page.getByText(/^Remove iris-old: Not confirmed. Barred/).waitFor();
  stage.run("iris", ["device", "remove", "iris-old"]);
  await page.getByText(/^Remove iris-old: Removing…/).waitFor();
  // The line follows the list of devices, and the notice the status, which was read before that.
  await until(async () => (await page.getByText("Barred").count()) === 0);
});

test("nor is a member, once they are out of the group", async (context) => {
  for (const name of ["joy", "kai"]) stage.signUp(name);
  stage.run("joy", ["group", "create", "band", "kai"]);
  const page = await stage.open("joy");
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await awaitLedger(page);
  await entry(page, "band").click();
  await press(page, "Details");
  await press(page, "Remove");
  await press(page.getByLabel("Remove @kai?"), "Remove");
  await page.getByText("Barred, not yet confirmed").waitFor();
  stage.run("joy", ["group", "remove", "band", "kai"]);
  await page.getByText("Barred, not yet confirmed").waitFor({ state: "detached" });
});

test("a device that removes itself does not call that confirmed", async () => {
  stage.run("gus", ["signup", "gus", "--cluster", stage.clusterFile]);
  const link = ["link", "gus", "--cluster", stage.clusterFile, "--device", "old", "--no-wait"];
  stage.run("gus", ["device", "approve", JSON.parse(stage.run("gus-old", link)).code]);
  stage.run("gus-old", ["send", "@gus", "No other device is online to cut this chain."]);
  const page = await stage.open("gus-old");
  await openDevices(page);
  await press(page, "Remove old");
  await press(page, "Remove");
  await page.locator(".banner").getByText("This device was removed").waitFor();
  // After either of these, the page no longer asks how the removal stands.
  await page.getByText(/^Remove old: (Done\.|This device is out|Removal confirmed)/).waitFor();
  assert.equal(await page.getByText("Removal confirmed").count(), 0);
});

test("the example bot answers each message once, though it is killed", async () => {
  stage.run("bot", ["signup", "bot", "--cluster", stage.clusterFile]);
  stage.run("fay", ["signup", "fay", "--cluster", stage.clusterFile]);
  const texts = Array.from({ length: 20 }, (_, at) => `ping ${at}`);
  stage.run("fay", ["send", "@bot", "--lines"], texts.join("\n"));
  const page = await stage.open("fay");
  await entry(page, "@bot").click();
  for (const upTo of [3, 9, 19]) {
    const { pid } = stage.bot("bot");
    assert(pid);
    await message(page, `You said: ping ${upTo}`)
      .waitFor()
      .finally(() => process.kill(-pid, "SIGKILL"));
  }
  const answers = await page.locator("article:not(.mine) .text").allInnerTexts();
  assert.deepEqual(
    answers,
    texts.map((text) => `You said: ${text}`),
  );
});
