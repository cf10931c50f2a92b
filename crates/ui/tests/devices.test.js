// Stolen and lost devices, in a real browser on a real cluster.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  entry,
  firstRun,
  message,
  openDevices,
  press,
  readable,
  Stage,
  say,
  shot,
  sign,
  until,
} from "./harness.js";

/** @typedef {import("playwright-core").Page} Page */

const stage = new Stage();
before(() => stage.start());
after(() => stage.stop());

/**
 * Makes an account with three devices, and returns its shares.
 * @param {string} name The first device's label and home too.
 * @param {string} second
 * @param {string} third
 */
function withThree(name, second, third) {
  const shares = stage.signUp(name, "--device", name);
  stage.link(name, second);
  stage.link(name, third);
  stage.run(second, ["sync"]);
  stage.run(third, ["sync"]);
  return shares;
}

/**
 * @param {Page} page
 * @param {string} label
 */
async function remove(page, label) {
  await press(page, `Remove ${label}`);
  const dialog = page.getByLabel(`Remove ${label}?`, { exact: true });
  await press(dialog, "Remove");
  await dialog.waitFor({ state: "detached" });
}

/**
 * @param {Page} page
 * @param {string} change
 */
function proposal(page, change) {
  return page
    .getByLabel("Waiting for a signature")
    .getByRole("listitem")
    .filter({ hasText: change });
}

test("a removed device and a barred one outvote the thief", async () => {
  withThree("ada", "tablet", "stolen");
  stage.signUp("bob");
  const [removed, barred] = await Promise.all([stage.open("ada"), stage.open("tablet")]);
  stage.run("stolen", ["device", "remove", "ada"]);
  assert.throws(() => stage.run("stolen", ["device", "remove", "tablet"]), { status: 5 });
  await barred.locator(".banner").getByText("stolen has asked to remove this device").waitFor();
  stage.run("bob", ["send", "@ada", "meanwhile"]);

  await removed.locator(".banner").getByText("This device was removed by stolen").waitFor();
  await removed.getByRole("link", { name: "Answer it" }).click();
  await removed.getByRole("button", { name: "Remove stolen" }).waitFor();
  assert.deepEqual(await removed.locator("main button:visible").allInnerTexts(), ["Remove"]);
  assert(await removed.getByText("New chat").isHidden());
  await remove(removed, "stolen");
  await removed.getByText("This device's vote is in").waitFor();

  await barred.getByRole("link", { name: "Answer it" }).click();
  const answer = proposal(barred, "remove stolen");
  await answer.getByText("No device is barred yet").waitFor();
  await shot(barred, "barred");
  await sign(barred, answer);
  await barred.getByText("Removal confirmed").waitFor();
  await barred
    .locator(".banner")
    .getByText("has asked to remove this device")
    .waitFor({ state: "detached" });
  await entry(barred, "@bob").click();
  await message(barred, "meanwhile").waitFor();
  assert.throws(() => stage.run("stolen", ["send", "@bob", "thief"]));
});

test("a pending removal says that it has not undone a thief's settings, and does so later", async () => {
  const shares = withThree("zoe", "gone", "taken");
  stage.signUp("zed");
  stage.run("taken", ["block", "zed"]);
  stage.run("zoe", ["device", "remove", "gone"]);
  const page = await stage.open("zoe");
  await openDevices(page);
  await press(page, "Remove taken");
  await page.getByLabel("how many hours ago").fill("5");
  await press(page.getByRole("dialog"), "Remove");
  await page.getByText("will undo the settings").waitFor();
  assert.match(stage.run("zoe", ["contact", "list"]), /blocked/);
  await useShares(page, shares);
  await page.getByRole("button", { name: "Remove taken" }).waitFor({ state: "detached" });
  await until(() => !stage.run("zoe", ["contact", "list"]).includes("blocked"));
});

test("a removal names the mutes that its device leaves behind", async () => {
  withThree("una", "spare", "muter");
  stage.signUp("uli");
  stage.run("muter", ["send", "@uli", "hello"]);
  stage.run("muter", ["mute", "@uli"]);
  stage.run("una", ["sync"]);
  const page = await stage.open("una");
  await openDevices(page);
  await press(page, "Remove muter");
  await press(page.getByRole("dialog"), "Remove");
  await press(page, "See them");
  const act = page.getByRole("dialog").getByRole("listitem").filter({ hasText: "muted" });
  await readable(act.getByText("It stands"));
});

test("a lone survivor is told what to do, chats meanwhile, and its link completes", async () => {
  const shares = withThree("cyd", "lost", "broken");
  stage.signUp("dee");
  stage.run("cyd", ["send", "@dee", "before"]);
  const [survivor, fresh] = await Promise.all([stage.open("cyd"), stage.open("fresh")]);
  await firstRun(fresh, "Link to my account", { "Your name": "cyd", "device's name": "fresh" });
  const code = await fresh.locator("code.secret").innerText();
  await openDevices(survivor);
  await survivor.getByLabel("Link code").fill(code);
  await press(survivor, "Approve");
  await proposal(survivor, "add fresh").getByText("If you have lost them all").waitFor();

  await remove(survivor, "lost");
  await survivor.getByText("Removal confirmed").waitFor();
  await remove(survivor, "broken");
  await proposal(survivor, "remove broken").getByText("in 72 hours").waitFor();
  await shot(survivor, "survivor");
  await entry(survivor, "@dee").click();
  await say(survivor, "still here");

  await survivor.getByRole("link", { name: "Devices" }).click();
  await useShares(survivor, shares);
  await entry(fresh, "@dee").click();
  await message(fresh, "still here").waitFor();
});

/**
 * @param {Page} page
 * @param {string[]} shares
 */
async function useShares(page, shares) {
  await press(page, "Use my shares");
  await page.getByLabel("Recovery shares").fill(shares.slice(1).join("\n"));
  await press(page, "Remove the others");
}

test("devices that share a label are told apart by their ids", async () => {
  stage.signUp("eve", "--device", "vm");
  const link = ["link", "eve", "--cluster", stage.clusterFile, "--device", "vm", "--no-wait"];
  const { code, device } = JSON.parse(stage.run("eve-twin", link));
  stage.run("eve", ["device", "approve", code]);
  const page = await stage.open("eve");
  await page.getByRole("link", { name: "Devices" }).click();
  const twin = `vm (${device.slice(0, 8)})`;
  await remove(page, twin);
  await page.getByLabel("Latest changes").getByText(`remove ${twin}`).waitFor();
  assert(!stage.run("eve", ["device", "list"]).includes(`"device":"${device}"`));
});

test("a removal lists what its device did lately, and what has been undone", async () => {
  withThree("kai", "kai2", "robbed");
  stage.signUp("kim");
  stage.run("robbed", ["block", "kim"]);
  const page = await stage.open("kai");
  await openDevices(page);
  await press(page, "Remove robbed");
  await page.getByLabel("how many hours ago").fill("1");
  await press(page.getByRole("dialog"), "Remove");
  await page.getByText("Removal confirmed").waitFor();
  await press(page, "See them");
  const act = page.getByRole("dialog").getByRole("listitem").filter({ hasText: "blocked @kim" });
  await readable(act.getByText("Undone"));
  await shot(page, "acts");
});
