// Undoing a theft from any device, and leavings that wait, in a real browser on a real cluster.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { openDevices, PHONE, press, readable, Stage, setHidden, sign } from "./harness.js";

/** @typedef {import("playwright-core").Page} Page */

const stage = new Stage();
before(() => stage.start());
after(() => stage.stop());

/**
 * Makes an account with three devices, whose homes are its name and that with 2 and 3. It runs the
 * group "club", with two others.
 * @param {string} name
 */
function club(name) {
  stage.signUp(name, "--device", name);
  for (const it of [2, 3]) stage.link(name, `${name}${it}`);
  for (const it of ["heir", "other"]) stage.signUp(`${name}${it}`);
  stage.run(name, ["group", "create", "club", `@${name}heir`, `@${name}other`]);
  for (const it of [2, 3]) stage.run(`${name}${it}`, ["sync"]);
}

/** @type {(home: string, args: string[]) => Promise<any>} Runs a command that has to wait. */
async function pending(home, args) {
  const { code, stdout } = await stage.runBeside(home, args).then(
    () => assert.fail("it did not wait"),
    (error) => error,
  );
  assert.equal(code, 5);
  return JSON.parse(stdout.trim().split("\n").at(-1));
}

/** @param {string} name */
const isBlocking = (name) => stage.run(name, ["contact", "list"]).includes("blocked");

/** @type {(page: Page, text: string) => import("playwright-core").Locator} */
const told = (page, text) => page.locator(".toast").filter({ hasText: text });

/** @type {(page: Page, hours: string) => Promise<void>} */
async function giveHours(page, hours) {
  await page.getByLabel("how many hours ago").fill(hours);
  await page.keyboard.press("Enter");
}

test("a theft is undone after its device is out, and one notice says how that stands", async () => {
  club("ann");
  stage.run("ann3", ["block", "annheir"]);
  stage.run("ann2", ["device", "remove", "ann3"]);
  const page = await stage.open("ann");
  await openDevices(page);
  const row = page.getByLabel("Removed devices").getByRole("listitem").filter({ hasText: "ann3" });
  await press(row, "See its changes");
  await readable(told(page, "ann3 made lately: 1. Undone: 0"));
  await press(row, "It was stolen");
  await giveHours(page, "2");
  await readable(told(page, "ann3 made lately: 1. Undone: 1"));
  assert.equal(await told(page, "made lately").count(), 1);
  assert(!isBlocking("ann"));
});

test("a removed device promises no undoing, and the one that signs offers it", async () => {
  club("bea");
  stage.run("bea3", ["block", "beaheir"]);
  stage.run("bea3", ["device", "remove", "bea2"]);
  const [out, signer] = [await stage.open("bea2"), await stage.open("bea")];
  await out.getByRole("link", { name: "Answer it" }).click();
  await press(out, "Remove bea3");
  await readable(out.getByText("so it can undo nothing"));
  assert.equal(await out.getByLabel("how many hours ago").count(), 0);
  await press(out.getByRole("dialog"), "Remove");

  await openDevices(signer);
  await sign(signer);
  await signer.getByLabel("Removed devices").getByText("bea3").waitFor();
  await press(signer, "See them");
  await press(signer.getByRole("dialog"), "It was stolen");
  await giveHours(signer, "2");
  await readable(told(signer, "Undone: 1"));
  assert(!isBlocking("bea"));
});

test("the promise of an undoing goes when another device declines the removal", async () => {
  club("cat");
  const { proposal } = await pending("cat", ["policy", "set", "--revoke", "2"]);
  stage.run("cat2", ["proposal", "sign", proposal]);
  const page = await stage.open("cat");
  await openDevices(page);
  await press(page, "Remove cat3");
  await giveHours(page, "2");
  await readable(told(page, "will undo"));
  const [removal] = stage.lines("cat2", ["proposal", "list"]);
  stage.run("cat2", ["proposal", "decline", removal.proposal]);
  await told(page, "This device will undo").waitFor({ state: "detached" });
});

test("every device shows a leaving, and none does once it is called off", async () => {
  club("dot");
  const [asker, other] = [await stage.open("dot"), await stage.open("dot2", PHONE)];
  await pending("dot", ["group", "leave", "club"]);
  await readable(told(asker, "You are still in the group"));
  await setHidden(other, false);
  await readable(told(other, "Your device dot has asked to leave"));
  await readable(other.getByRole("button", { name: "Call it off" }));
  await press(other, "Call it off");
  await told(other, "has asked to leave").waitFor({ state: "detached" });
  await setHidden(asker, false);
  await told(asker, "You are still in the group").waitFor({ state: "detached" });
});

test("a leaving stays in sight while calling it off is unconfirmed", async () => {
  club("eve");
  await pending("eve", ["group", "leave", "club"]);
  const page = await stage.open("eve");
  await readable(told(page, "You are still in the group"));
  stage.signalNodes("SIGSTOP");
  try {
    await press(page, "Call it off");
    await told(page, "This device has asked to leave").waitFor();
  } finally {
    stage.signalNodes("SIGCONT");
  }
  stage.run("eve2", ["group", "stay", "club"]);
  await setHidden(page, false);
  await told(page, "has asked to leave").waitFor({ state: "detached" });
});

test("the notice of a leaving follows the group's name, and ends with its heir", async () => {
  club("fay");
  await pending("fay", ["group", "leave", "club"]);
  const page = await stage.open("fay");
  await press(page, "Finish sooner");
  await press(page.getByRole("dialog"), "Use my shares");
  await page.getByLabel("Recovery shares").waitFor();
  await page.keyboard.press("Escape");
  stage.run("fay2", ["group", "rename", "club", "choir"]);
  await readable(told(page, "choir: You are still in the group"));
  stage.run("fayheir", ["sync"]);
  const [{ chat }] = stage.lines("fay", ["chats"]).filter((it) => it.title === "choir");
  stage.run("fayheir", ["group", "leave", chat]);
  await told(page, "You are still in the group").waitFor({ state: "detached" });
});
