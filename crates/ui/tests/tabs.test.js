// A browser's device among its tabs, and through reloads and kills.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import {
  box,
  entry,
  fillDialog,
  message,
  openDevices,
  press,
  say,
  setHidden,
  type,
  until,
} from "./harness.js";
import { anotherTab, killBrowser, Site } from "./site.js";

/** @typedef {import("playwright-core").Page} Page */

const site = new Site();
before(() => site.start());
after(() => site.stop());
afterEach(() => site.cutOff(false));

/** @param {Page} page */
async function runsDevice(page) {
  return page.workers().length > 0;
}

test("two tabs share one device, and the second takes it over", async () => {
  const { page, tell, saved } = await site.pair("ann", "ben");
  const second = await anotherTab(page);
  await say(second, "from the second");
  await message(page, "from the second").waitFor();
  assert.deepEqual([await runsDevice(page), await runsDevice(second)], [true, false]);

  await page.close();
  await say(second, "alone");
  tell("still there?");
  await message(second, "still there?").waitFor();
  assert.deepEqual(saved(), ["hello", "from the second", "alone", "still there?"]);
});

test("a phone stops its device while the app is hidden", async () => {
  const { page, tell } = await site.pair("eve", "fay", { hasTouch: true, isMobile: true });
  await setHidden(page, true);
  await until(async () => !(await runsDevice(page)));
  tell("asleep?");
  await setHidden(page, false);
  await message(page, "asleep?").waitFor();
});

test("a change that a closed tab's worker had is called unconfirmed, and is not repeated", async () => {
  const { page } = await site.pair("gus", "hal");
  const second = await anotherTab(page);
  await second.getByRole("link", { name: "Devices" }).click();
  site.cutOff(true);
  await press(second, "Rotate the keys");
  await page.close();
  await second.getByRole("status").getByText("may or may not have been done").waitFor();
});

test("a setting that a closed tab's worker had is not made again over a later one", async () => {
  const { page } = await site.pair("una", "vic");
  const second = await anotherTab(page);
  await press(second, "Details");
  await second.getByRole("dialog").waitFor();
  site.cutOff(true);
  await press(second, "Mute chat");
  await page.close();
  await second.getByText("may or may not have been done").waitFor();
});

test("a waiting message and a draft outlast a reload, and the message is saved once", async () => {
  const { page, saved } = await site.pair("ida", "jon");
  site.cutOff(true);
  await type(page, "in a tunnel");
  await box(page).fill("half a thought");
  await page.locator(".outgoing.waiting, .outgoing.unconfirmed").waitFor();
  await page.reload();
  await page.locator(".outgoing").getByText("in a tunnel").waitFor();
  await message(page, "hello").waitFor();
  assert.equal(await box(page).inputValue(), "half a thought");
  site.cutOff(false);
  await message(page, "in a tunnel").getByLabel("Saved").waitFor();
  assert.deepEqual(saved(), ["hello", "in a tunnel"]);
});

test("a browser that is killed while it sends loses nothing that it took, and repeats nothing", async () => {
  let { page, saved } = await site.pair("kim", "lev");
  const taken = ["hello"];
  for (const round of [1, 2, 3]) {
    const texts = Array.from({ length: 10 * round }, (_, number) => `${round}.${number}`);
    await page.evaluate(async (texts) => {
      const { all } = await import(`${location.origin}/api.js`);
      for (const text of texts) {
        const id = crypto.randomUUID().replaceAll("-", "");
        await all({ queue: { id, chat: "@lev", text, reply_to: null, edit: null } });
      }
    }, texts);
    await killBrowser(page);
    taken.push(...texts);
    page = await site.browse("kim");
    await entry(page, "@lev").click();
  }
  await say(page, "the end");
  assert.deepEqual(saved(), [...taken, "the end"]);
});

/** @param {string} name */
function storedFiles(name) {
  return readdirSync(site.profile(name), { recursive: true, withFileTypes: true })
    .filter((file) => file.isFile() && /File System|IndexedDB|Storage/.test(file.parentPath))
    .map((file) => readFileSync(join(file.parentPath, file.name)));
}

/** @param {Buffer} file It begins with its name. */
function isVault(file) {
  return /^[^\0]*vault\.db\0/.test(file.toString("latin1", 0, 99));
}

test("a passphrase locks the device, one tab unlocks all, and the disk has no text", async () => {
  const { page: first } = await site.pair("max", "noa");
  await say(first, "a secret rendezvous");
  await openDevices(first);
  await fillDialog(first, "Passphrase", { "New passphrase": "café", "Once more": "café" });
  await entry(first, "@noa").click();
  await say(first, "under the new key");
  await first.context().close();
  const files = storedFiles("max");
  assert.equal(files.filter(isVault).length, 1);
  assert(!files.some((bytes) => bytes.includes("rendezvous")));

  const page = await site.browse("max");
  const second = await anotherTab(page);
  await second.getByLabel("Passphrase").fill("cafe");
  await press(second, "Unlock");
  await second.getByText("does not open this device").waitFor();
  await second.getByLabel("Passphrase").fill("café".normalize("NFD"));
  await press(second, "Unlock");
  await entry(page, "@noa").click();
  await message(page, "a secret rendezvous").waitFor();
  await second.close();
  await say(page, "no second prompt");

  await openDevices(page);
  await press(page, "Passphrase");
  await press(page, "Save");
  await press(page, "Remove the passphrase");
  const removal = page.getByLabel("Remove the passphrase?");
  await removal.getByLabel("Present passphrase").fill("a guess");
  await press(removal, "Remove");
  await removal.getByText("does not open this device").waitFor();
  await removal.getByLabel("Present passphrase").fill("café");
  await press(removal, "Remove");
  await removal.waitFor({ state: "detached" });
  await page.reload();
  await entry(page, "@noa").click();
  await message(page, "under the new key").waitFor();
});

test("erasing the device takes every tab back to the start", async () => {
  const { page } = await site.pair("oli", "pam");
  const second = await anotherTab(page);
  await openDevices(second);
  await press(second, "Erase this device");
  await press(second, "Erase");
  for (const tab of [page, second]) await tab.getByText("Create an account").waitFor();
});

test("a new passphrase leaves no open copy, even if the device does not start again", async () => {
  const { page } = await site.pair("pocketed", "pal");
  await openDevices(page);
  const hasEnded = page.workers()[0]?.evaluate(async () => {
    await new Promise((postMessage) => Object.assign(self, { postMessage }));
  });
  await press(page, "Passphrase");
  for (const label of ["New passphrase", "Once more"]) await page.getByLabel(label).fill("shut");
  await press(page.getByRole("dialog"), "Save");
  await hasEnded;
  await page.context().close();
  assert.equal(storedFiles("pocketed").filter(isVault).length, 1);
});

test("a device can be erased while the browser's quota is full", async () => {
  const { page } = await site.pair("crammed", "roomy");
  await openDevices(page);
  // IndexedDB would notice a real quota only after 30 s.
  await page.workers()[0]?.evaluate(() => {
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = () => {
      IDBObjectStore.prototype.put = put;
      throw new DOMException("", "QuotaExceededError");
    };
  });
  await press(page, "Erase this device");
  await press(page, "Erase");
  await page.getByText("Create an account").waitFor();
});

test("a device whose key the browser has lost is named, and stays until it is erased", async () => {
  const { page } = await site.pair("keyless", "kin");
  await page.evaluate(async () => {
    const deleting = indexedDB.deleteDatabase("lanternpost key");
    await new Promise((resolve) => deleting.addEventListener("success", resolve));
    await Reflect.get(navigator, "storageBuckets").delete("lanternpost-spare-key");
  });
  for (let visit = 0; visit < 2; visit++) {
    await page.reload();
    await page.getByText("has lost its key").waitFor();
  }
  await press(page, "Erase this device");
  await press(page, "Erase");
  await page.getByText("Create an account").waitFor();
});

test("a worker that fails is replaced, and the page goes on", async () => {
  const { page, tell } = await site.pair("quin", "ros");
  const replaced = page.waitForEvent("worker");
  await page.workers()[0]?.evaluate(() => void Promise.reject(new Error("planted")));
  await replaced;
  tell("and again");
  await message(page, "and again").waitFor();
  site.faults = site.faults.filter((fault) => !fault.includes("planted"));
});

test("a full disk is named, and loses nothing once there is room", async () => {
  const { page, saved } = await site.pair("sam", "tia");
  const [debug, { origin }] = [await page.context().newCDPSession(page), new URL(site.url)];
  await debug.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 1 });
  const lines = Array.from({ length: 100 }, (_, number) => `${number} ${"x".repeat(30_000)}`);
  site.run("tia", ["send", "@sam", "--lines"], lines.join("\n"));
  await page.getByText("disk is full").first().waitFor();
  await debug.send("Storage.overrideQuotaForOrigin", { origin });
  await page.reload();
  await say(page, "room again");
  const held = await page.evaluate(async () => {
    const { all } = await import(`${location.origin}/api.js`);
    return all({ history: { chat: "@tia" } });
  });
  assert.deepEqual(
    held.map((/** @type {{text: string}} */ it) => it.text),
    saved(),
  );
  assert.equal(held.length, lines.length + 2);
});

test("an edit that waited in a closed page undoes no later one", async () => {
  const { page, saved } = await site.pair("editor", "reader");
  await say(page, "second");
  const link = ["link", "editor", "--cluster", site.clusterFile, "--no-wait"];
  const approve = JSON.stringify({
    device: { approve: { code: [JSON.parse(site.run("editor", link)).code] } },
  });
  await page.evaluate(`import("/api.js").then((api) => api.all(${approve}))`);
  site.run("editor", ["sync"]);
  site.cutOff(true);
  for (const [old, text] of [
    ["hello", "at 6"],
    ["second", "2nd"],
    ["second", "two"],
  ]) {
    await message(page, String(old)).first().press("e");
    await page.getByText("Editing", { exact: true }).waitFor();
    await type(page, String(text));
    await page.locator(".outgoing:not(.unkept)", { hasText: text }).waitFor();
  }
  await page.locator(".outgoing.waiting").nth(2).waitFor();
  await page.context().close();
  const lines = site.run("editor", ["history", "@reader"]).split("\n");
  const { id } = JSON.parse(lines.find((it) => it.includes('"hello"')) ?? "");
  site.run("editor", ["edit", "@reader", id, "at 7"]);
  site.cutOff(false);
  const again = await site.browse("editor");
  await entry(again, "@reader").click();
  await until(() => saved().includes("two"));
  assert.deepEqual(saved(), ["at 7", "two"]);
  await again.getByText("has edited that message meanwhile").waitFor();
});
