// Recovery shares, linking and devices, in a page that is reloaded at the worst moments.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { fillDialog, firstRun, press, Stage, shot, sign, until } from "./harness.js";

const stage = new Stage();
before(() => stage.start());
after(() => stage.stop());

/** @typedef {import("playwright-core").Page} Page */

/** @param {Page} page */
async function sharesShown(page) {
  await page.getByRole("button", { name: "I have saved them" }).waitFor();
  return page.locator(".shares code").allInnerTexts();
}

/** @param {Page} page */
function openDevices(page) {
  return page.getByRole("link", { name: "Devices" }).click();
}

test("a sign-up's shares are shown until they are saved, though the page missed its answer", async () => {
  const page = await stage.open("ann");
  await page.route("**/api/run", async (route) => {
    if (!route.request().postDataJSON().signup) return route.fallback();
    await route.fetch();
    // On joining, the page takes its form off the history, which would cancel a reload.
    await page.waitForFunction(() => history.state === null);
    await page.reload();
  });
  await firstRun(page, "Create an account", { "Your name": "ann" });
  const shares = await sharesShown(page);
  await stage.stopServing("ann", "SIGKILL");
  await page.goto(await stage.serve("ann"));
  assert.deepEqual(await sharesShown(page), shares);
  await press(page, "I have saved them");
  await page.getByText("No chats yet.").waitFor();
  await page.reload();
  await page.getByText("No chats yet.").waitFor();
  stage.run("ann-2", ["recover", "--cluster", stage.clusterFile], shares.join("\n"));
});

test("old shares work until the new ones are confirmed, and a friend hears of it", async () => {
  const old = stage.signUp("bea", "--recovery", "3/4");
  stage.signUp("cal");
  const [page, friend] = await Promise.all([stage.open("bea"), stage.open("cal")]);
  await openDevices(page);
  await press(page, "Replace the shares");
  await page.getByLabel("Current shares").fill(old.join("\n"));
  await press(page, "Continue");
  const fresh = await sharesShown(page);
  assert.equal(fresh.length, 4);
  await page.getByText("any 3 of these").waitFor();
  await page.keyboard.press("Escape");
  await page.reload();

  // Only a share in force can be entrusted.
  stage.run("bea", ["shares", "entrust", "cal"], old[1]);
  await page
    .getByRole("listitem")
    .filter({ hasText: "@cal keeps share 2It is in force" })
    .waitFor();
  await press(page, "Show them");
  assert.deepEqual(await sharesShown(page), fresh);
  await page.getByLabel("Current shares").fill(old.join("\n"));
  await shot(page, "new-shares");
  await press(page, "I have saved them");
  await page.getByText("to @cal no longer works").waitFor();
  await page.getByText("It has been replaced").waitFor();
  await page.getByText("Show them").waitFor({ state: "detached" });
  await friend.getByRole("link", { name: "People" }).click();
  await friend.getByText("It has been replaced").waitFor();
  stage.run("bea-2", ["recover", "--cluster", stage.clusterFile], fresh.slice(1).join("\n"));
});

test("a link outlasts a reload, and a decline reaches every page", async () => {
  stage.signUp("dee", "--device", "desk");
  stage.link("dee", "phone");
  stage.link("dee", "tablet");
  const [desk, phone, fresh] = await Promise.all([
    stage.open("dee"),
    stage.open("phone"),
    stage.open("fresh"),
  ]);
  await Promise.all([openDevices(desk), openDevices(phone)]);
  const ask = async () => {
    await firstRun(fresh, "Link to my account", { "Your name": "dee", "device's name": "laptop" });
    await desk.getByLabel("Link code").fill(await fresh.locator("code").innerText());
    await press(desk, "Approve");
    await desk.getByText("add laptop").waitFor();
    await until(async () => (await desk.getByLabel("Link code").inputValue()) === "");
  };
  await ask();
  await press(phone, "Decline");
  await desk.getByText("add laptop").waitFor({ state: "detached" });
  await fresh.getByText("declined this one").waitFor();
  await press(fresh, "Back");
  await ask();
  await fresh.reload();
  await fresh.getByText("Waiting for approval").waitFor();
  await sign(phone);
  await fresh.getByText("No chats yet.").waitFor();

  await fillDialog(phone, "Rename", { "Its name": "old phone" });
  await press(desk, "Remove old phone");
  await press(desk, "Remove");
  await desk
    .getByRole("listitem")
    .filter({ hasText: "remove old phoneby desk" })
    .locator("time")
    .waitFor();
  await shot(desk, "devices-log");
  await phone.reload();
  await phone.getByText("the last list that this device knew").waitFor();
  await until(
    async () => (await phone.getByLabel("Your devices").getByRole("listitem").count()) === 3,
  );
});

test("a link is not called failed because `ui` stops", async () => {
  stage.signUp("uma");
  const page = await stage.open("stopped");
  await firstRun(page, "Link to my account", { "Your name": "uma" });
  await page.getByText("Waiting for approval").waitFor();
  const headings = await page.evaluateHandle(() => {
    const seen = new Set();
    const note = () => seen.add(document.querySelector("h1")?.textContent);
    new MutationObserver(note).observe(document.body, { childList: true, subtree: true });
    return seen;
  });
  await stage.stopServing("stopped", "SIGTERM");
  await page.getByText("Not connected to your device").waitFor();
  assert.deepEqual(await headings.evaluate((it) => [...it]), ["Not connected to your device"]);
});

test("another account's shares are named as such", () => {
  const [shares = []] = ["vic", "wes"].map((name) => stage.signUp(name));
  assert.throws(() => stage.run("wes", ["shares", "use"], shares.join("\n")), /another account's/);
});

test("a wrong cluster file is named as such", async () => {
  const page = await stage.open("eve", {}, []);
  await press(page, "Create an account");
  const wrong = { name: "kit.json", mimeType: "application/json", buffer: Buffer.from("RECOVERY") };
  await page.getByLabel("Cluster file").setInputFiles(wrong);
  await page.getByLabel("Your name").fill("eve");
  await press(page, "Continue");
  assert.doesNotMatch(await page.getByText("not a cluster file").innerText(), /column|expected/);
});

test("going back from a slow link ends it, so that its code replaces no later form", async () => {
  stage.signUp("flo");
  const page = await stage.open("flo-2");
  /** @param {import("playwright-core").Request} request */
  const isLink = (request) => request.postDataJSON()?.link?.name === "flo";
  await page.route("**/api/run", (route) => isLink(route.request()) || route.fallback());
  const asked = page.waitForRequest(isLink);
  await firstRun(page, "Link to my account", { "Your name": "flo" });
  const link = await asked;
  await Promise.all([page.waitForEvent("requestfailed", (it) => it === link), press(page, "Back")]);
  await press(page, "Create an account");
  assert.equal(await page.locator(".toast").count(), 0);
});

test("a full account refuses a link only while it is full", async () => {
  stage.signUp("gia");
  stage.run("gia", ["policy", "set", "--grant", "1", "--revoke", "1"]);
  for (let number = 2; number <= 12; number++) stage.link("gia", `gia-${number}`);
  const [page, fresh] = await Promise.all([stage.open("gia"), stage.open("gia-13")]);
  await firstRun(fresh, "Link to my account", { "Your name": "gia" });
  await fresh.getByText("An account holds twelve devices").waitFor();
  await openDevices(page);
  await page.getByLabel("Link code").fill(await fresh.locator("code").innerText());
  await press(page, "Approve");
  await page.locator(".problem", { hasText: "12 devices" }).waitFor();
  await fresh.locator(".problem", { hasText: "already has 12 devices" }).waitFor();
  stage.run("gia", ["device", "remove", "gia-12"]);
  await until(async () => (await page.getByText("12 devices").count()) === 0);
  await press(page, "Approve");
  await fresh.getByText("No chats yet.").waitFor();
});

test("a refused invitation is explained in the page's terms", async (context) => {
  const closed = new Stage();
  context.after(() => closed.stop());
  await closed.start(["--invitations"]);
  const page = await closed.open("hugo");
  await firstRun(page, "Create an account", { "Your name": "hugo" });
  const problem = page.locator(".problem");
  await problem.getByText("This cluster needs an invitation. Ask its operator for one.").waitFor();
  await page.getByLabel("Invitation").fill("mistyped");
  await press(page, "Continue");
  await problem.getByText("This invitation is mistyped").waitFor();
});
