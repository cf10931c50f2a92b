// Mentions, in the page of `ui` and on a browser's own device.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { box, entry, fillDialog, message, press, shot, until } from "./harness.js";
import { Site } from "./site.js";

const PHONE = { viewport: { width: 390, height: 760 }, hasTouch: true, isMobile: true };
const site = new Site();
before(() => site.start());
after(() => site.stop());

test("names are offered after @, and a mention is marked and notified in a muted group", async () => {
  for (const name of ["ada", "bo", "bea"]) site.signUp(name);
  site.run("bo", ["group", "create", "club", "ada", "bea"]);
  site.run("bo", ["mute", "club"]);
  site.run("ada", ["accept", "club"]);
  const [ada, bo] = await Promise.all([site.open("ada"), site.blank()]);
  await bo.addInitScript(`window.told = [];
    window.Notification = class {
      static permission = "granted";
      constructor(title, { body }) { told.push(body); }
      close() {}
    }`);
  await bo.goto(await site.serve("bo"));
  await entry(bo, "club").waitFor();

  await entry(ada, "club").click();
  await box(ada).pressSequentially("hi @B");
  assert.deepEqual(await ada.getByRole("option").allInnerTexts(), ["@bea", "@bo"]);
  await box(ada).press("Enter");
  await box(ada).pressSequentially("and @nobody at me@bo\n");
  const first = message(ada, "hi @bea and @nobody at me@bo");
  await first.getByLabel("Saved").waitFor();
  assert.deepEqual(await first.locator(".mention").allInnerTexts(), ["@bea"]);
  await entry(bo, "club").getByText("hi @bea").waitFor();
  assert.equal(await bo.getByLabel("You are mentioned").count(), 0);

  for (const key of ["@", "ArrowDown", "Tab", "?", "Enter"]) await box(ada).press(key);
  await bo.getByLabel("You are mentioned").waitFor();
  site.run("ada", ["send", "club", "later"]);
  await entry(bo, "club").getByText("later").waitFor();
  assert.deepEqual(await bo.evaluate("told"), ["ada: @bo ?"]);
  await entry(bo, "club").click();
  await message(bo, "@bo ?").locator(".mentions-me").waitFor();
  await bo.getByLabel("You are mentioned").waitFor({ state: "detached" });
});

test("a closed app with no previews tells a mention of its user from one of others", async (context) => {
  for (const name of ["jan", "kit"]) site.signUp(name);
  const { page } = await site.join("ida", { ...PHONE, permissions: ["notifications"] });
  const profile = page.context();
  await page.getByRole("link", { name: "Devices" }).click();
  await page.getByText("You are notified even while the app is closed.").waitFor();
  await page.getByLabel("Back to chats").click();
  await fillDialog(page, "New group", { "Group name": "choir", Members: "jan, kit" });
  site.run("jan", ["accept", "choir"]);
  await box(page).pressSequentially("@");
  await shot(page, "mention-offers");
  await page.getByRole("option", { name: "@kit" }).tap();
  assert.equal(await box(page).inputValue(), "@kit ");
  await press(page, "Details");
  await press(page, "Mute chat");
  await page.locator("dialog").waitFor({ state: "detached" });
  const keys = 'import("/previews.js").then((it) => it.readPreviewKeys()).then((it) => it.length)';
  await until(() => page.evaluate(keys));
  await page.close();
  site.cutOff(true);
  context.after(() => site.cutOff(false));

  site.run("jan", ["send", "choir", "no one"]);
  site.run("jan", ["send", "choir", "your turn, @kit"]);
  assert.equal(
    await site.push.deliver(profile, "ida"),
    "Lanternpost: New messages in a muted group",
  );
  site.run("jan", ["send", "choir", "and yours, @ida"]);
  assert.equal(await site.push.deliver(profile, "ida"), "Lanternpost: You were mentioned");
  site.run("jan", ["send", "choir", `@kit ${"la".repeat(1000)}`]);
  assert.equal(await site.push.deliver(profile, "ida"), "Lanternpost: You may have been mentioned");

  site.cutOff(false);
  const again = await profile.newPage();
  await again.goto(new URL(site.url).origin);
  await again.getByLabel("You are mentioned").waitFor();
  await shot(again, "mention-list");
  await entry(again, "choir").click();
  await message(again, "and yours, @ida").locator(".mentions-me").waitFor();
  await shot(again, "mention");
});
