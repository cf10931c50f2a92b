// Receipts and typing, in both kinds of page.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { box, entry, fillDialog, message, press, Stage, say, shot } from "./harness.js";
import { Site } from "./site.js";

/** @typedef {import("playwright-core").Page} Page */

const PHONE = { viewport: { width: 390, height: 760 }, hasTouch: true, isMobile: true };

const [stage, site] = [new Stage(), new Site()];
before(() => Promise.all([stage.start(), site.start()]));
after(() => Promise.all([stage.stop(), site.stop()]));

/** @type {(page: Page, text: string, label: string) => import("playwright-core").Locator} */
const tick = (page, text, label) => message(page, text).getByLabel(label, { exact: true });

/**
 * @param {Page} ada
 * @param {Page} bob
 */
async function converse(ada, bob) {
  await fillDialog(ada, "New chat", { "Their name": "bob" });
  await say(ada, "Are you coming tonight?");
  await bob.getByText("@ada", { exact: true }).click();
  await press(bob, "Accept");
  await tick(ada, "Are you coming tonight?", "Read").waitFor();

  const typing = ada.getByText("@bob is typing…");
  await box(bob).fill("Ye");
  await typing.waitFor();
  await shot(ada, "typing");
  await say(bob, "Yes");
  await typing.waitFor({ state: "hidden" });

  await bob.getByRole("link", { name: "People" }).click();
  await say(ada, "Bring bread");
  await tick(ada, "Bring bread", "Delivered").waitFor();
  await shot(ada, "receipts");

  await switchOff(bob.getByLabel("delivery and read receipts"));
  await bob.locator("[aria-busy]").waitFor({ state: "detached" });
  await entry(bob, "@ada").click();
  await message(bob, "Bring bread").waitFor();
  await say(bob, "I will");
  await box(bob).fill("And");
  await typing.waitFor();
  assert(await tick(ada, "Bring bread", "Delivered").isVisible());
  assert(await tick(bob, "Yes", "Read").isHidden());
}

/**
 * A switch is disabled and blank until its state has come, and `uncheck` would then do nothing.
 * @param {import("playwright-core").Locator} box
 */
async function switchOff(box) {
  await box.and(box.page().locator(":enabled:checked")).waitFor();
  await box.uncheck();
}

test("two native devices' pages show receipts and typing, until they are turned off", async () => {
  for (const name of ["ada", "bob"]) stage.signUp(name);
  await converse(await stage.open("ada", PHONE), await stage.open("bob"));
});

test("two browsers that are devices do the same", async () => {
  const [ada, bob] = await Promise.all([site.join("ada", PHONE), site.join("bob")]);
  await converse(ada.page, bob.page);
});

test("a sender who was away sees who in a group has read, and who has only received", async () => {
  for (const name of ["cy", "dee", "eli"]) stage.signUp(name);
  const { chat } = JSON.parse(stage.run("cy", ["group", "create", "club", "dee", "eli"]));
  for (const name of ["dee", "eli"]) stage.run(name, ["accept", chat]);
  stage.run("cy", ["send", chat, "We meet at eight"]);
  for (const name of ["dee", "eli"]) await stage.owner(name);
  stage.run("dee", ["sync"]);
  stage.run("dee", ["read", chat]);
  const page = await stage.open("cy", PHONE);
  await entry(page, "club").click();
  await tick(page, "We meet at eight", "Read by @dee. Delivered to @eli").click();
  await page.getByRole("dialog").getByText("Delivered to @eli.").waitFor();
  await shot(page, "group-receipts");
  await page.evaluate('location.hash = "#/people"');
  await switchOff(page.getByLabel("who is typing"));
  await page.locator("[aria-busy]").waitFor({ state: "detached" });
  await shot(page, "privacy");
  assert.deepEqual(JSON.parse(stage.run("cy", ["privacy"])), { receipts: "on", typing: "off" });
});
