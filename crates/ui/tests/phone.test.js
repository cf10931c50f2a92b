// The web app as a phone has it.

import assert from "node:assert/strict";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import axe from "axe-core";
import { box, entry, fillDialog, firstRun, message, press, shot, until } from "./harness.js";
import { hash, Site } from "./site.js";

/** @typedef {import("playwright-core").Page} Page */

const PHONE = { viewport: { width: 390, height: 760 }, hasTouch: true, isMobile: true };
const [CAMERA_WIDTH, CAMERA_HEIGHT] = [1280, 720];

const site = new Site();
before(() => site.start(["--invitations"]));
after(() => site.stop());

function invite() {
  const operator = join(site.folder, "dev", "operator");
  return JSON.parse(site.run("operator", ["cluster", "--operator", operator, "invite"])).invitation;
}

/**
 * Signs up on a phone, by a link that is opened where the app already is.
 * @param {string} name
 * @param {{}} [options]
 */
async function invited(name, options) {
  const page = await site.browse(name, { ...PHONE, ...options });
  await page.getByText("Create an account").waitFor();
  // The link reloads the page, and a service worker can't claim one that is loading.
  await until(() => page.evaluate(() => navigator.serviceWorker.controller !== null));
  await page.goto(`${site.url}&invitation=${invite()}`);
  await page.getByText("You are invited").waitFor();
  await check(page, "invited");
  await firstRun(page, "Create an account", { "Your name": name });
  await page.getByLabel("Copy share 3").waitFor();
  await check(page, "shares");
  await press(page, "I have saved them");
  await page.getByText("No chats yet.").waitFor();
  return page;
}

/**
 * Fails if the screen is too wide, or has a fault that would hinder a screen reader or weak eyes.
 * @param {Page} page
 * @param {string} name
 */
async function check(page, name) {
  await shot(page, `phone-${name}`);
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 390, name);
  await page.evaluate(axe.source);
  const rules = JSON.stringify({ runOnly: ["wcag2a", "wcag2aa", "wcag21aa"], preload: false });
  /** @type {import("axe-core").AxeResults} */
  const { violations } = await page.evaluate(`axe.run(${rules})`);
  const faults = violations.flatMap(({ id, nodes }) => nodes.map((it) => `${id}: ${it.html}`));
  assert.deepEqual(faults, [], name);
}

/**
 * Holds a finger on a message until its sheet has come up.
 * @param {Page} page
 * @param {string} text
 */
async function longPress(page, text) {
  const { x, y } = (await message(page, text).locator(".text").boundingBox()) ?? assert.fail(text);
  const screen = await page.context().newCDPSession(page);
  const touchPoints = [{ x: x + 5, y: y + 5 }];
  await screen.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints });
  await page.getByRole("dialog", { name: "Message" }).waitFor();
  await screen.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
}

/**
 * Puts the QR code that `page` shows in front of the browser whose camera is `file`.
 * @param {Page} page
 * @param {string} file
 */
async function film(page, file) {
  const frame = await page.locator("canvas.qr:not([aria-busy])").evaluate(
    (code, [width = 0, height = 0]) => {
      const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (
        new OffscreenCanvas(width, height).getContext("2d")
      );
      pen.fillStyle = "#bbb";
      pen.fillRect(0, 0, width, height);
      pen.imageSmoothingEnabled = false;
      pen.rotate(0.1);
      pen.drawImage(/** @type {HTMLCanvasElement} */ (code), 400, 40, 500, 500);
      return [...pen.getImageData(0, 0, width, height).data.filter((_, at) => at % 4 === 1)];
    },
    [CAMERA_WIDTH, CAMERA_HEIGHT],
  );
  const head = `YUV4MPEG2 W${CAMERA_WIDTH} H${CAMERA_HEIGHT} F10:1 Ip A1:1 C420jpeg\nFRAME\n`;
  const grey = Buffer.alloc(frame.length / 2, 128);
  writeFileSync(file, Buffer.concat([Buffer.from(head), Buffer.from(frame), grey]));
}

/** @param {string} file */
function withCamera(file) {
  const args = ["--use-fake-device-for-media-stream", `--use-file-for-fake-video-capture=${file}`];
  return { args, permissions: ["camera"] };
}

test("an invited phone chats with its fingers", async () => {
  const page = await invited("ada");
  assert.doesNotMatch(page.url(), /invitation|key/);
  site.signUp("bo", "--invitation", invite());
  site.run("bo", ["send", "@ada", "Lantern walk on Friday?"]);
  await entry(page, "@bo").tap();
  await press(page, "Accept");
  await message(page, "Lantern walk on Friday?").waitFor();
  await page.getByLabel("Back to chats").tap();
  await entry(page, "@bo").tap();
  await box(page).waitFor();
  assert.equal(await page.locator("textarea:focus").count(), 0, "the keyboard came up unasked");

  await box(page).tap();
  await page.keyboard.type("Yes!\nSee you at six.");
  await page.getByRole("button", { name: "Send" }).tap();
  await message(page, "Yes! See you at six.").getByLabel("Saved").waitFor();
  assert.equal(await page.locator("textarea:focus").count(), 1, "the keyboard went away");

  await longPress(page, "Lantern walk on Friday?");
  await check(page, "sheet");
  await press(page, "🎉");
  await page.getByRole("button", { name: "🎉 1" }).waitFor();
  await longPress(page, "Lantern walk on Friday?");
  await press(page, "Reply");
  await page.getByText("Replying to bo").waitFor();
  await page.setViewportSize({ width: 390, height: 420 });
  await check(page, "keyboard");
  const { y, height } = (await box(page).boundingBox()) ?? assert.fail();
  assert(y + height <= 420);
  await page.setViewportSize(PHONE.viewport);
  await page.emulateMedia({ colorScheme: "dark" });
  await check(page, "chat-dark");

  // The way that a screen reader has. The gesture then closes the sheet with the chat.
  await page.getByLabel("Actions").last().press("Enter");
  await page.getByRole("button", { name: "Delete" }).waitFor();
  await page.goBack();
  await page.locator("dialog").waitFor({ state: "detached" });
  await entry(page, "@bo").waitFor();
  await check(page, "chats-dark");
  const { currentIndex, entries } = await (await page.context().newCDPSession(page)).send(
    "Page.getNavigationHistory",
  );
  assert(!entries.slice(0, currentIndex).some((it) => it.url.includes("/chat/")));
});

test("a new device gets the cluster's link by its camera, and is approved by the old one's", async () => {
  const [near, far] = [join(site.folder, "near.y4m"), join(site.folder, "far.y4m")];
  const old = await invited("cy", withCamera(near));
  await old.getByRole("link", { name: "Devices" }).tap();
  await press(old, "Show the link to open on it");
  await film(old, far);
  await check(old, "link");
  await press(old, "Close");

  const fresh = await site.browse("tablet", { ...PHONE, ...withCamera(far) });
  // As an app that was exported for no particular cluster.
  await fresh.addInitScript(() => {
    sessionStorage.removeItem("link");
    document.onreadystatechange = () => document.querySelector("meta[name=cluster]")?.remove();
  });
  await fresh.getByText("Create an account").waitFor();
  await fresh.reload();
  await press(fresh, "Recover my account");
  await fresh.goBack();
  await press(fresh, "Link to my account");
  await press(fresh, "Scan the link");
  await until(async () => (await fresh.getByLabel("Cluster link").inputValue()) === site.url);
  await fresh.getByLabel("Your name").fill("cy");
  await press(fresh, "Continue");
  await film(fresh, near);
  await check(fresh, "code");

  await press(old, "Scan the code");
  const code = await fresh.locator("code").innerText();
  await until(async () => (await old.getByLabel("Link code").inputValue()) === code);
  await check(old, "devices");
  await press(old, "Approve");
  await fresh.getByText("No chats yet.").waitFor();
});

test("the app can be installed, opens offline, and takes a new version only whole", async () => {
  const page = await invited("dee");
  const tools = await page.context().newCDPSession(page);
  assert.deepEqual((await tools.send("Page.getInstallabilityErrors")).installabilityErrors, []);
  site.signUp("eli", "--invitation", invite());
  site.run("eli", ["send", "@dee", "Before the tunnel"]);
  await entry(page, "@eli").waitFor();
  await until(() => page.evaluate(() => navigator.serviceWorker.controller !== null));

  const [index, worker] = [
    join(site.folder, "site", "index.html"),
    join(site.folder, "site", "sw.js"),
  ];
  const [oldIndex, oldWorker] = [readFileSync(index, "utf8"), readFileSync(worker, "utf8")];
  const newIndex = oldIndex.replace("<body>", "<body data-new>");
  const newWorker = oldWorker.replace(hash(oldIndex), hash(newIndex));
  const update = () =>
    page.evaluate(async () => {
      const { installing } = await (await navigator.serviceWorker.ready)
        .update()
        .then(() => navigator.serviceWorker.ready);
      if (installing) await new Promise((done) => installing.addEventListener("statechange", done));
      return (await navigator.serviceWorker.ready).waiting !== null;
    });
  writeFileSync(worker, newWorker.replace('"version": "', '"version": "new '));
  assert.equal(await update(), false, "half of a version was taken");
  writeFileSync(index, newIndex);
  await until(update);
  await press(page, "Restart");
  await page.locator("body[data-new]").waitFor();
  writeFileSync(index, oldIndex);
  writeFileSync(worker, oldWorker);

  await page.context().close();
  site.cutOff(true);
  const offline = await site.browse("dee", { ...PHONE, offline: true });
  await entry(offline, "@eli").tap();
  await message(offline, "Before the tunnel").waitFor();
  await offline.locator("body[data-new]").waitFor();
  await box(offline).fill("In the tunnel");
  await press(offline, "Send");
  await offline.getByText("Not up to date").waitFor();
  await check(offline, "offline");
  site.cutOff(false);
  await offline.context().setOffline(false);
  await message(offline, "In the tunnel").getByLabel("Saved").waitFor();
});

test("a browser that may erase the device says so, and says how to return once it has", async () => {
  const page = await invited("fay");
  const warning = page.getByText("The browser may erase this device");
  await warning.waitFor();
  await check(page, "warning");
  await page.getByText("What then?").tap();
  await page.getByText("has not promised to keep").waitFor();

  const [tools, { origin }] = [await page.context().newCDPSession(page), new URL(site.url)];
  await page.addInitScript(() => {
    if (navigator.storage) navigator.storage.persist = async () => true;
  });
  await page.reload();
  await page.getByText("The browser keeps this device").waitFor();
  assert.equal(await warning.count(), 0);

  await page.goto("about:blank");
  await tools.send("Storage.clearDataForOrigin", { origin, storageTypes: "all" });
  await page.goto(origin);
  await page.getByText("Link or recover, and your history comes back.").waitFor();
});

test("an iPhone's browser has the app installed first, and hands the link over", async () => {
  const page = await site.browse("iphone", {
    ...PHONE,
    permissions: ["clipboard-read", "clipboard-write"],
  });
  await page.getByText("Create an account").waitFor();
  await page.addInitScript(() => Object.assign(navigator, { standalone: false }));
  const link = `${site.url}&invitation=${invite()}`;
  await page.goto(link);
  await page.getByText("Add to Home Screen").waitFor();
  await check(page, "install");
  await press(page, "Copy the link");
  await until(async () => (await page.evaluate(() => navigator.clipboard.readText())) === link);

  const installed = await site.browse("home screen", PHONE);
  await firstRun(installed, "Create an account", { "Your name": "gus", Invitation: link });
  await press(installed, "I have saved them");
  await installed.getByText("No chats yet.").waitFor();
});

test("a link to another front is refused with its cause", async () => {
  const page = await site.browse("misled", PHONE);
  await page.getByText("Create an account").waitFor();
  await page.goto(site.url.replace(/front=.*/, "front=http://127.0.0.1:1"));
  await page.getByText("127.0.0.1:1", { exact: true }).waitFor();
  await firstRun(page, "Link to my account", { "Your name": "ada" });
  await page.getByText("This app connects only to").waitFor();
});

test("a phone that can't connect is not told to run a command", async (context) => {
  const page = await site.browse("cut off", PHONE);
  site.cutOff(true);
  context.after(() => site.cutOff(false));
  await firstRun(page, "Link to my account", { "Your name": "ada" });
  const said = await page.getByText("did not answer").innerText();
  assert.match(said, /check the network and try again$/);
});

test("a front serves the app itself, and offers its own cluster", async () => {
  const link = readFileSync(join(site.folder, "dev", "operator", "link.txt"), "utf8");
  const page = await site.browse("self-hosted", PHONE);
  const headers = (await page.goto(new URL(link).origin))?.headers();
  assert.match(headers?.["content-security-policy"] ?? "", /connect-src 'self';.*frame-ancestors/);
  await firstRun(page, "Create an account", { "Your name": "hal", Invitation: invite() });
  await press(page, "I have saved them");
  await page.getByText("No chats yet.").waitFor();
  await until(() => page.evaluate(() => navigator.serviceWorker.controller !== null));
});

test("notifications go through the service worker, as Android needs, and close once read", async () => {
  const page = await invited("ida", { permissions: ["notifications"] });
  await until(() => page.evaluate(() => navigator.serviceWorker.controller !== null));
  site.signUp("ivy", "--invitation", invite());
  site.run("ivy", ["send", "@ida", "A request is silent"]);
  await entry(page, "@ivy").tap();
  await press(page, "Accept");
  await page.getByText("is not in your contacts").waitFor({ state: "detached" });
  await page.goBack();
  const shown = () =>
    page.evaluate(async () => {
      const all = await (await navigator.serviceWorker.ready).getNotifications();
      return all.map((it) => `${it.title}: ${it.body}`).join();
    });
  // Chromium drops a notification if it is asked for the list while it puts that one up.
  await page.evaluate(() => {
    const { prototype } = ServiceWorkerRegistration;
    const { showNotification } = prototype;
    prototype.showNotification = async function (...args) {
      await showNotification.apply(this, args);
      console.log("notified");
    };
  });
  /** @param {string} text */
  const notificationOf = async (text) => {
    const put = page.waitForEvent("console", (it) => it.text() === "notified");
    site.run("ivy", ["send", "@ida", text]);
    await put;
    await until(shown);
    return shown();
  };
  await entry(page, "@ivy").waitFor();
  assert.equal(await notificationOf("Meet at the mill"), "Lanternpost: 1 unread");
  const kept = join(site.profile("ida"), "Default", "Platform Notifications");
  const records = readdirSync(kept).map((name) => readFileSync(join(kept, name), "latin1"));
  assert.match(records.join().replaceAll("\0", ""), /1 unread/);
  assert.doesNotMatch(records.join().replaceAll("\0", ""), /@ivy|the mill|#\/chat/);
  await entry(page, "@ivy").tap();
  await until(async () => (await shown()) === "");
  await page.goBack();
  await page.getByRole("link", { name: "Devices" }).tap();
  await press(page, "Show previews");
  await press(page, "Show them");
  await page.goBack();
  assert.equal(await notificationOf("Are you there?"), "@ivy: Are you there?");
  await entry(page, "@ivy").tap();
  await until(async () => (await shown()) === "");

  // The browser writes them to its disk, so a passphrase keeps names and words out of them.
  await page.goBack();
  await page.getByRole("link", { name: "Devices" }).tap();
  await fillDialog(page, "Passphrase", { "New passphrase": "owl", "Once more": "owl" });
  assert.equal(await notificationOf("Under the old bridge"), "Lanternpost: 1 unread");
});
