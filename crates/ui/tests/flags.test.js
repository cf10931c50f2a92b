// Pinning, muting and archiving, between the two kinds of page as devices of one account.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { box, entry, firstRun, message, press } from "./harness.js";
import { Site } from "./site.js";

const site = new Site();
before(() => site.start());
after(() => site.stop());

test("what either kind of page pins, mutes or archives, the other shows so", async () => {
  for (const name of ["ada", "bo"]) site.signUp(name);
  const [served, browser] = await Promise.all([site.open("ada"), site.browse("phone")]);
  await firstRun(browser, "Link to my account", { "Your name": "ada" });
  site.run("ada", ["device", "approve", await browser.locator("code.secret").innerText()]);

  for (const [title, one] of Object.entries({ served, browser })) {
    const other = one === served ? browser : served;
    const { chat } = JSON.parse(site.run("ada", ["group", "create", title, "bo"]));
    const set = async (/** @type {string} */ label) => {
      await press(one, "Details");
      await press(one, label);
      await one.locator("dialog").waitFor({ state: "detached" });
    };
    await entry(one, title).click();
    await one.getByText("Group of 2").waitFor();
    await box(one).fill("@b");
    await one.getByRole("option").click();
    await box(one).press("Enter");
    await one.locator("article .mention").waitFor();

    await set("Pin chat");
    await set("Mute chat");
    await entry(other, title).getByText("pinned · muted").waitFor();
    await set("Archive chat");
    await entry(other, title).waitFor({ state: "detached" });
    await one.getByRole("link", { name: "People" }).click();

    site.run("bo", ["send", chat, "anyone?"]);
    await press(other, "Archived (1)");
    await entry(other, title).getByText("anyone?").waitFor();
    await press(other, "Leave the archive");
    site.run("bo", ["send", chat, "@ada?"]);
    await entry(other, title).getByLabel("You are mentioned").waitFor();
    await entry(other, title).click();
    assert.equal(await message(other, "@ada?").locator(".mention").innerText(), "@ada");
    site.run("ada", ["unarchive", chat]);
  }
});
