// A group's admins, name and log, in the page and on the command line.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { box, entry, message, press, readable, Stage, say, shot, until } from "./harness.js";

const stage = new Stage();
before(() => stage.start());
after(() => stage.stop());

/** @type {Map<string, string>} */
const sharesOf = new Map();

/**
 * Makes the group "club", which everyone accepts. Returns its id.
 * @param {string} admin
 * @param {string[]} others
 * @returns {string}
 */
function club(admin, ...others) {
  for (const name of [admin, ...others]) sharesOf.set(name, stage.signUp(name).join("\n"));
  const { chat } = JSON.parse(stage.run(admin, ["group", "create", "club", ...others]));
  for (const name of others) stage.run(name, ["accept", chat]);
  return chat;
}

test("an admin renames a group and hands it over, and every page and log tells it alike", async () => {
  const chat = club("ada", "bo", "cy");
  const [ada, bo] = await Promise.all([stage.open("ada"), stage.open("bo")]);
  for (const page of [ada, bo]) await entry(page, "club").click();
  await say(ada, "hello");
  for (const page of [ada, bo]) await press(page, "Details");
  assert(await bo.getByRole("button", { name: "Rename" }).isHidden());

  await press(ada, "Rename");
  await ada.getByLabel("Group name").fill("<b>choir</b>");
  await ada.keyboard.press("Enter");
  await ada.getByLabel("Rename the group").waitFor({ state: "detached" });
  await ada.getByLabel("Search members").fill("@BO");
  await press(ada, "Make admin");
  await ada.getByLabel("Hand over").check();
  await press(ada.getByLabel("Make @bo an admin?"), "Make admin");

  // A founder's resignation waits, so it takes her shares to finish it now.
  await readable(ada.getByText("You are still an admin"));
  assert.doesNotMatch(await ada.locator(".toast").innerText(), /lanternpost/);
  await press(ada, "Call it off");
  await ada.getByText("You are still an admin").waitFor({ state: "detached" });
  await ada.getByLabel("Search members").fill("@ada");
  const stepDown = async () => {
    await press(ada, "Step down");
    await press(ada.getByLabel("Step down as an admin?"), "Step down");
    await ada.getByLabel("Step down as an admin?").waitFor({ state: "detached" });
  };
  await stepDown();
  stage.run("ada", ["shares", "use"], sharesOf.get("ada"));
  await stepDown();
  await bo.getByText("@ada stepped down as an admin").waitFor();

  // The dialog that was open all along now has an admin's controls.
  await press(bo.getByRole("listitem").filter({ hasText: "@cy" }), "Remove");
  await press(bo.getByLabel("Remove @cy?"), "Remove");
  const story = [
    '@ada renamed the group to "<b>choir</b>"',
    "@ada made @bo an admin",
    "@ada stepped down as an admin",
    "@bo removed @cy",
  ];
  for (const [name, page] of Object.entries({ ada, bo })) {
    await page.getByText("@bo removed @cy").waitFor();
    const lines = stage.run(name, ["group", "log", chat]).trim().split("\n");
    const log = lines.map((line) => JSON.parse(line).change);
    assert.deepEqual(log.slice(0, 2).sort(), ["@ada added @bo", "@ada added @cy"]);
    assert.deepEqual(log.slice(2), story);
    assert.deepEqual(await page.locator(".change").allInnerTexts(), log);
  }
  await shot(bo, "admins");
});

test("one who is removed can still copy and discard their draft", async () => {
  const chat = club("dee", "eli");
  stage.run("dee", ["send", chat, "welcome"]);
  const page = await stage.open("eli");
  await entry(page, "club").click();
  await message(page, "welcome").waitFor();
  await box(page).fill("a long answer");
  await until(
    async () => (await page.evaluate('import("/api.js").then((it) => it.all("drafts"))')).length,
  );
  stage.run("dee", ["group", "remove", chat, "eli"]);
  await page.reload();
  await page.getByText("You are no longer in this group.").waitFor();
  assert.equal(await box(page).inputValue(), "a long answer");
  await press(page, "Discard the draft");
  await box(page).waitFor({ state: "hidden" });
});

test("a request from which one has been removed can be put away", async () => {
  for (const name of ["uma", "val"]) stage.signUp(name);
  stage.run("uma", ["group", "create", "offers", "val"]);
  stage.run("uma", ["send", "offers", "buy now"]);
  const page = await stage.open("val");
  await entry(page, "offers").click();
  await page.getByText("Someone you don't know").waitFor();
  stage.run("uma", ["group", "remove", "offers", "val"]);
  await press(page, "Archive");
  await entry(page, "offers").waitFor({ state: "detached" });
});

test("a waiting leave is shown after a reload, and follows the command line", async () => {
  const chat = club("fay", "gil");
  const page = await stage.open("fay");
  await entry(page, "club").waitFor();
  assert.throws(() => stage.run("fay", ["group", "leave", chat]), { status: 5 });
  await readable(page.getByText("You are still in the group"));
  await page.reload();
  await readable(page.getByText("You are still in the group"));
  await entry(page, "club").getByText("leaving").waitFor();
  stage.run("fay", ["group", "stay", chat]);
  await page.getByText("You are still in the group").waitFor({ state: "detached" });
  await entry(page, "club").getByText("leaving").waitFor({ state: "detached" });
});
