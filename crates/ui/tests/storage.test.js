// A browser whose storage is full or damaged, or has only a part of the app.

import assert from "node:assert/strict";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import {
  choose,
  entry,
  fillDialog,
  message,
  openDevices,
  PHONE,
  press,
  readable,
  say,
  shot,
  type,
  until,
} from "./harness.js";
import { Site } from "./site.js";

/** @typedef {import("playwright-core").Page} Page */

const site = new Site();
before(() => site.start());
after(() => site.stop());

/** @param {Page} page */
const isInstalled = (page) => page.evaluate(() => navigator.serviceWorker.controller !== null);

/**
 * @param {Page} page
 * @param {number} [bytes] Without it, there is no limit.
 */
async function leaveRoom(page, bytes) {
  await until(() => isInstalled(page));
  const [debug, { origin }] = [await page.context().newCDPSession(page), new URL(site.url)];
  const { usage } = await debug.send("Storage.getUsageAndQuota", { origin });
  const quotaSize = bytes === undefined ? undefined : Math.max(1, usage + bytes);
  await debug.send("Storage.overrideQuotaForOrigin", { origin, quotaSize });
}

/** @param {string} profile */
function filesOf(profile) {
  const all = readdirSync(site.profile(profile), { recursive: true, withFileTypes: true });
  return all.filter((it) => it.isFile()).map((it) => join(it.parentPath, it.name));
}

/** @param {Page} page */
function waitingFiles(page) {
  return page.evaluate(async () => {
    const root = await navigator.storage.getDirectory();
    const folder = await root.getDirectoryHandle("waiting", { create: true });
    return (await Reflect.get(Array, "fromAsync")(folder)).length;
  });
}

test("a browser that can store nothing more shows what it has, and can be erased", async () => {
  const { page } = await site.pair("full", "filler");
  await leaveRoom(page, -Infinity);
  const lines = Array.from({ length: 100 }, () => "x".repeat(30_000));
  site.run("filler", ["send", "@full", "--lines"], lines.join("\n"));
  await page.getByText("disk is full").first().waitFor();
  await page.reload();
  await message(page, "hello").waitFor();
  await openDevices(page);
  await press(page, "Erase this device");
  await Promise.all([page.waitForEvent("load"), press(page, "Erase")]);
  await page.getByText("This browser holds no device").waitFor();
  await leaveRoom(page);
  await page.reload();
  await page.getByText("Create an account").waitFor();
});

test("a full browser has one banner, covers no message, and can still remove a device", async () => {
  const { page, tell } = await site.pair("crammed", "cram", PHONE);
  const link = [
    "link",
    "crammed",
    "--cluster",
    site.clusterFile,
    "--device",
    "stolen",
    "--no-wait",
  ];
  const { code } = JSON.parse(site.run("stolen", link));
  await page.evaluate(
    `import("/api.js").then((it) => it.one({ device: { approve: { code: ["${code}"] } } }))`,
  );
  const texts = ["one", "two", "three", "four"];
  for (const text of texts) tell(text);
  await message(page, "four").waitFor();
  await leaveRoom(page, 0);
  const lines = Array.from({ length: 30 }, () => "x".repeat(30_000));
  site.run("cram", ["send", "@crammed", "--lines"], lines.join("\n"));
  await readable(page.locator(".banner").getByText("disk is full"));
  await type(page, "waits");
  await page.locator(".outgoing:not(.sending)").waitFor();
  await shot(page, "full");
  for (const text of texts) {
    await message(page, text).scrollIntoViewIfNeeded();
    await readable(message(page, text).locator(".text"));
  }
  assert.equal(await page.locator(".toast").count(), 0);
  assert.doesNotMatch(await page.locator("body").innerText(), /disk holding|the cluster can/);
  await page.getByLabel("Back to chats").click();
  await openDevices(page);
  await press(page, "Remove stolen");
  await press(page.getByRole("dialog"), "Remove");
  await page.getByText("Removal confirmed").waitFor();
  await leaveRoom(page);
  await page.locator(".banner").getByText("disk is full").waitFor({ state: "detached" });
});

test("a device that does not open can still be erased", async () => {
  const { page } = await site.join("stuck");
  await page.evaluate(async () => {
    const { readRecord, writeRecord } = await import(`${location.origin}/keystore.js`);
    const damaged = { ...(await readRecord(false)), salt: new Uint8Array(16) };
    for (const isSpare of [false, true]) await writeRecord(damaged, isSpare);
  });
  await page.reload();
  await page.getByText("Not connected to your device").waitFor();
  await press(page, "Erase this device");
  await press(page, "Erase");
  await page.getByText("Create an account").waitFor();
});

test("an open page says so when the browser wipes its storage", async () => {
  const { page } = await site.join("wiped");
  const [debug, { origin }] = [await page.context().newCDPSession(page), new URL(site.url)];
  await debug.send("Storage.clearDataForOrigin", { origin, storageTypes: "all" });
  await page.getByText("The browser has deleted this device's storage").waitFor();
});

test("a file that does not fit gives its room back", async () => {
  const { page } = await site.pair("tight", "tim");
  await leaveRoom(page, 3 << 20);
  await choose(page, { name: "film", mimeType: "", buffer: Buffer.alloc(8 << 20) });
  await press(page.getByRole("dialog"), "Send");
  await page.getByText("film was not sent").waitFor();
  assert.equal(await waitingFiles(page), 0);
  await press(page, "Close");
  await say(page, "a text still goes");
});

test("a file that a tab had not finished handing over is dropped at the next start", async () => {
  const { page } = await site.join("hasty");
  await page.evaluate(async () => {
    const { exchange } = await import(`${location.origin}/api.js`);
    await exchange({ keep: { id: "ab".repeat(16), index: 0 } }, new Blob(["a piece"]));
  });
  assert.equal(await waitingFiles(page), 1);
  await page.reload();
  await until(async () => (await waitingFiles(page)) === 0);
});

test("a flipped bit in either copy of the device's key loses nothing", async () => {
  let { page } = await site.pair("flipped", "flo");
  for (const copy of [/Default.IndexedDB/, /WebStorage.*IndexedDB/]) {
    await page.context().close();
    const records = filesOf("flipped").filter(
      (it) => copy.test(it) && readFileSync(it).includes("wrapped"),
    );
    assert(records.length > 0);
    for (const path of records) {
      writeFileSync(path, readFileSync(path, "latin1").replaceAll("wrapped", "vrapped"), "latin1");
    }
    page = await site.browse("flipped");
    await entry(page, "@flo").waitFor();
  }
});

test("a flipped bit in the name or the flags of each of the device's files loses nothing", async () => {
  let { page } = await site.pair("misnamed", "mia");
  for (const at of [5, 300, 515]) {
    await page.context().close();
    const pool = filesOf("misnamed").filter((it) => /File System.*\/t\/\d+\//.test(it));
    assert(pool.length >= 12);
    for (const path of pool) {
      writeFileSync(
        path,
        readFileSync(path).map((byte, index) => (index === at ? byte ^ 8 : byte)),
      );
    }
    page = await site.browse("misnamed");
    await entry(page, "@mia").getByText("hello").waitFor();
  }
});

test("an earlier key that comes back does not replace the device", async () => {
  const { page } = await site.pair("relapsed", "ray");
  await page.evaluate(
    'import("/keystore.js").then(async (it) => void (window.old = await it.readRecord(false)))',
  );
  await openDevices(page);
  await fillDialog(page, "Passphrase", { "New passphrase": "owl", "Once more": "owl" });
  await press(page, "Show previews");
  await page.locator(".toast", { hasText: "with a passphrase shows no previews" }).waitFor();
  await page.evaluate('import("/keystore.js").then((it) => it.writeRecord(old, false))');
  await page.reload();
  await page.getByLabel("Passphrase").fill("owl");
  await press(page, "Unlock");
  await entry(page, "@ray").waitFor();
});

test("a first download that fails is owned up to, and tried again", async () => {
  site.hosts = (request) => request.url !== "/icon-512.png";
  const page = await site.browse("interrupted");
  await page
    .getByText("won't open offline yet")
    .waitFor()
    .finally(() => {
      site.hosts = () => true;
    });
  await until(() => isInstalled(page));
});

test("restarting for one version costs the next none of its files", async () => {
  const { page } = await site.join("eager");
  await until(() => isInstalled(page));
  const publish = (/** @type {string} */ version) => {
    const path = join(site.folder, "site", "sw.js");
    const script = readFileSync(path, "utf8");
    writeFileSync(path, script.replace(/"version": ".*"/, `"version": "${version}"`));
    return page.evaluate(async () => void (await (await navigator.serviceWorker.ready).update()));
  };
  const restart = () => Promise.all([page.waitForEvent("load"), press(page, "Restart")]);
  await publish("second");
  await page.getByText("A new version is ready").waitFor();
  let release = () => {};
  const released = new Promise((resolve) => {
    release = () => resolve(true);
  });
  const isFetching = new Promise((asked) => {
    site.hosts = (request) => {
      if (request.url !== "/icon-512.png") return true;
      asked(undefined);
      return released;
    };
  });
  await Promise.all([publish("third"), isFetching]);
  await restart().finally(release);
  await page.getByText("No chats yet.").waitFor();
  await restart();
  site.hosts = () => false;
  await page.reload();
  await page.getByText("No chats yet.").waitFor();
});
