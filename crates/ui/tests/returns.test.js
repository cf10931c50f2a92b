// What a page does when its user, or its line, returns.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import {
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
import { anotherTab, Site } from "./site.js";

const site = new Site();
before(() => site.start());
after(() => site.stop());
afterEach(() => site.cutOff(false));

const PHONE = { hasTouch: true, isMobile: true };

for (const count of [50, 150]) {
  test(`a phone that is taken up again stops at the first of ${count} unread messages`, async () => {
    const [me, other] = [`ann${count}`, `ben${count}`];
    const { page } = await site.pair(me, other, PHONE);
    await setHidden(page, true);
    await until(() => page.workers().length === 0);
    const lines = Array.from({ length: count }, (_, n) => `line ${n}\n`);
    site.run(other, ["send", `@${me}`, "--lines"], lines.join(""));
    await setHidden(page, false);
    await page.locator(".new").waitFor();
    await message(page, "line 0").waitFor();
    await page.getByRole("button", { name: "Latest" }).waitFor();
  });
}

for (const hasLeft of [false, true]) {
  test(`an unconfirmed text that ${hasLeft ? "was saved is settled" : "never left is refused"} after a block`, async () => {
    const [me, other] = [`cy${hasLeft}`, `di${hasLeft}`];
    site.signUp(me);
    site.signUp(other);
    site.run(me, ["send", `@${other}`, "hello"]);
    const link = ["link", me, "--cluster", site.url, "--no-wait"];
    site.run(me, ["device", "approve", JSON.parse(await site.runBeside(`${me}2`, link)).code]);
    const page = await site.open(`${me}2`, {}, []);
    await entry(page, `@${other}`).click();
    await say(page, "hi");
    const hasArrived = () => site.run(other, ["history", `@${me}`]).includes("my address");
    site.swallows = hasLeft ? "answers" : "all";
    await type(page, "my address");
    await page.getByText("Unconfirmed").first().waitFor();
    site.cutOff(true);
    assert.equal(hasArrived(), hasLeft);
    site.run(me, ["block", other]);
    site.cutOff(false);
    await until(async () => (await page.getByText("Unconfirmed").count()) === 0);
    if (!hasLeft) await page.getByText("unblock them first").waitFor();
    assert.equal(await page.getByText("unblock them first").count(), hasLeft ? 0 : 1);
    assert.equal(hasArrived(), hasLeft);
  });
}

test("a passphrase can be set again after it was removed beside a second tab", async () => {
  const { page } = await site.pair("eve", "fay");
  await message(await anotherTab(page), "hello").waitFor();
  await openDevices(page);
  const set = async (/** @type {string} */ phrase) => {
    await fillDialog(page, "Passphrase", { "New passphrase": phrase, "Once more": phrase });
    await press(page, "Passphrase");
    await page.getByRole("button", { name: "Remove the passphrase" }).waitFor();
  };
  await set("first");
  await press(page, "Remove the passphrase");
  const asking = page.getByRole("dialog").filter({ hasText: "Remove the passphrase?" });
  await asking.getByLabel("Present passphrase").fill("first");
  await press(asking, "Remove");
  await page.getByText("The passphrase is removed.").waitFor();
  await set("second");
});

test("a hard reload while another version is published opens the app", async (t) => {
  const { page } = await site.pair("gus", "hal");
  await page.waitForFunction(() => navigator.serviceWorker.controller?.state === "activated");
  // The host no longer has the module that fits the kept scripts.
  site.hosts = (request) => request.url !== "/core.wasm";
  t.after(() => Object.assign(site, { hosts: () => true }));
  const session = await page.context().newCDPSession(page);
  await page.evaluate(() => document.body.replaceChildren());
  await session.send("Page.reload", { ignoreCache: true });
  await message(page, "hello").waitFor();
});

test("a home with no cache and no cluster in reach says what it waits for", async () => {
  await site.runBeside("ida", ["signup", "ida", "--cluster", site.url]);
  site.cutOff(true);
  rmSync(join(site.folder, "ida", "cache"), { recursive: true });
  const page = await site.open("ida", {}, []);
  await page.getByText("Connecting and catching up").waitFor();
  site.cutOff(false);
  await page.getByText("No chats yet.").waitFor();
});

test("a warning waits for a hidden tab", async () => {
  site.signUp("jo");
  const page = await site.open("jo");
  await page.getByText("No chats yet.").waitFor();
  await page.clock.install();
  await setHidden(page, true);
  await page.evaluate(async (path) => (await import(path)).toast("Data was lost."), "/dom.js");
  await page.clock.runFor(60_000);
  assert.equal(await page.getByText("Data was lost.").count(), 1);
  await setHidden(page, false);
  await page.clock.runFor(60_000);
  await page.getByText("Data was lost.").waitFor({ state: "hidden" });
});
