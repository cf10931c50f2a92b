// What dialogs and notices say, and what closing one means, at the width of a phone.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import {
  box,
  choose,
  entry,
  fillDialog,
  holdBack,
  message,
  openDevices,
  press,
  Stage,
  say,
  type,
  until,
} from "./harness.js";

/** @typedef {import("playwright-core").Page} Page */

const PHOTO = fileURLToPath(new URL("../../client/tests/images/place.jpg", import.meta.url));
const stage = new Stage();
before(async () => {
  await stage.start();
  stage.signUp("bob");
});
after(() => stage.stop());

/** @param {string} me */
async function chatWithBob(me, hasTouch = false) {
  const shares = stage.signUp(me);
  const page = await stage.open(me, { viewport: { width: 390, height: 780 }, hasTouch });
  await fillDialog(page, "New chat", { "Their name": "bob" });
  await say(page, "hello");
  /** @type {(command: string, ...args: string[]) => string} */
  const bob = (command, ...args) => stage.run("bob", [command, `@${me}`, ...args]);
  return { page, bob, shares };
}

/**
 * Has the page's next such command end with `line`.
 * @param {Page} page
 * @param {string} name
 * @param {object} line
 */
async function answerOnce(page, name, line, isRun = false) {
  let isDue = true;
  await page.route("**/api/run", async (route) => {
    if (!isDue || !route.request().postDataJSON()[name]) return route.fallback();
    isDue = false;
    if (isRun) await (await route.fetch()).text();
    await route.fulfill({ body: `${JSON.stringify(line)}\n` });
  });
}

/** @param {Page} page */
const closed = (page) => page.locator("dialog").waitFor({ state: "detached" });
/** @param {Page} page */
const toList = (page) => page.getByLabel("Back to chats").click();

test("Forward tells namesakes apart, and makes one copy if it is pressed again", async () => {
  const { page } = await chatWithBob("ann");
  const [chat] = [1, 2].map(
    () => JSON.parse(stage.run("bob", ["group", "create", "club", "ann"])).chat,
  );
  stage.run("ann", ["sync"]);
  await page.reload();
  await answerOnce(page, "forward", { status: "unconfirmed" }, true);
  await message(page, "hello").press("f");
  const labels = await page.locator("option", { hasText: "club" }).allTextContents();
  await page.getByRole("combobox").selectOption(chat);
  await press(page.getByRole("dialog"), "Forward");
  await page.getByText("Not confirmed yet").waitFor();
  await press(page.getByRole("dialog"), "Forward");
  await closed(page);
  assert.equal(stage.run("ann", ["history", chat]).match(/"hello"/g)?.length, 1);
  assert.equal(new Set(labels).size, 2);
});

test("a forward that is tried again after a reload makes one copy, and a later one another", async () => {
  const { page } = await chatWithBob("abe");
  const forward = async () => {
    await message(page, "hello").first().press("f");
    await page.getByRole("combobox").selectOption("@bob");
    await press(page.getByRole("dialog"), "Forward");
  };
  await answerOnce(page, "forward", { status: "unconfirmed" }, true);
  await forward();
  await page.getByText("Not confirmed yet").waitFor();
  // A new `ui` has a new origin, and so nothing that the browser stored but its token.
  await page.evaluate(() => {
    for (const key of Object.keys(localStorage)) if (key !== "token") localStorage.removeItem(key);
  });
  await page.reload();
  for (const count of [2, 3]) {
    await forward();
    await closed(page);
    assert.equal(stage.run("abe", ["history", "@bob"]).match(/"hello"/g)?.length, count);
  }
});

test("big text cuts no chat's heading", async () => {
  const { page } = await chatWithBob("ali");
  stage.run("ali", ["group", "create", "Saturday hikers", "bob"]);
  await page.locator(".back").click();
  await entry(page, "Saturday hikers").click();
  const cutPixels = await page.locator(".heading h2", { hasText: "Saturday" }).evaluate((it) => {
    document.documentElement.style.fontSize = "200%";
    return it.scrollWidth - it.clientWidth + it.scrollHeight - it.clientHeight;
  });
  assert.equal(cutPixels, 0);
  assert((await box(page).evaluate((it) => it.clientWidth)) > 180);
});

test("a failure is told above an open sheet, with one outcome", async () => {
  const { page } = await chatWithBob("cal");
  await answerOnce(page, "mute", { exit: 4, cause: "unreached", error: "nothing was changed" });
  await press(page, "Details");
  await press(page, "Mute chat");
  await press(page.locator(".toast", { hasText: "“Mute chat” failed" }), "Dismiss");
});

test("a sheet and a viewer close when their message is deleted", async () => {
  const { page, bob } = await chatWithBob("dee", true);
  for (const opener of ["Actions", "Show place.jpg"]) {
    const { id } = JSON.parse(bob("send", "--file", PHOTO, opener));
    await message(page, opener).getByLabel(opener).press("Enter");
    await page.getByRole("dialog").waitFor();
    bob("delete", id);
    await closed(page);
  }
});

test("closing the dialog stops the files that it was sending, and names them", async () => {
  const { page, bob } = await chatWithBob("eve");
  await choose(
    page,
    ["a", "b"].map((name) => ({ name, mimeType: "", buffer: Buffer.from(name) })),
  );
  await page.route("**/api/file", (route) => closed(page).then(() => route.fallback()));
  await press(page.getByRole("dialog"), "Send");
  await press(page, "Close");
  await page.getByText("Not sent: a, b").waitFor();
  assert.doesNotMatch(stage.run("eve", ["unsent"]) + bob("history"), /"file"/);
});

test("closing any other dialog that is at work says that it goes on", async () => {
  const { page } = await chatWithBob("fay");
  const release = await holdBack(page, (command) => command.delete);
  await message(page, "hello").press("Delete");
  await press(page.getByRole("dialog"), "Delete");
  await press(page, "Close");
  await page.getByText("goes on").waitFor();
  release();
  await message(page, "This message was deleted.").waitFor();
});

test("an edit that changes nothing is none, and only a caption can be emptied", async () => {
  const { page, bob } = await chatWithBob("gil");
  await message(page, "hello").press("e");
  await type(page, "");
  await page.getByText("can't be empty").waitFor();
  await type(page, "hello");
  await say(page, "next");
  assert.doesNotMatch(bob("history"), /"edited":true/);
  stage.run("gil", ["send", "@bob", "--file", PHOTO, "a caption"]);
  await message(page, "a caption").press("e");
  await type(page, "");
  await message(page, "a caption").waitFor({ state: "detached" });
});

test("a group's dialog names a member who is added again, and who follows the only admin", async () => {
  const { page } = await chatWithBob("hal");
  await toList(page);
  await fillDialog(page, "New group", { "Group name": "hikers", Members: "bob" });
  await page.getByText("Group of 2").waitFor();
  await press(page, "Details");
  await page.getByLabel("Add people").fill("@Bob");
  await press(page, "Add");
  await page.getByText("@bob was in the group already").waitFor();
  await press(page, "Leave the group");
  await page.getByText("longest takes over").waitFor();
});

test("a picture is not both chosen and removed", async () => {
  stage.signUp("ida");
  stage.run("ida", ["profile", "set", "--picture", PHOTO]);
  const page = await stage.open("ida");
  await press(page, "Your profile");
  await page.getByLabel("Picture", { exact: true }).setInputFiles(PHOTO);
  await page.getByLabel("Remove my picture").check();
  await press(page, "Save");
  await page.getByText("not both").waitFor();
});

test("new shares are known for what they are, and a friend is shown the working one first", async () => {
  const { page, shares } = await chatWithBob("jon");
  stage.run("jon", ["shares", "entrust", "bob"], shares[0]);
  await toList(page);
  await openDevices(page);
  await press(page, "Replace the shares");
  await page.getByLabel("Current shares").fill(shares.join("\n"));
  await press(page, "Continue");
  await page.getByText("I have saved them").waitFor();
  const fresh = await page.locator(".shares code").allInnerTexts();
  await page.reload();
  await press(page, "Show them");
  for (const [typed, said] of /** @type {const} */ ([
    [fresh, "These are the new"],
    [shares, "are in force"],
  ])) {
    await page.getByLabel("Current shares").fill(typed.join("\n"));
    await press(page, "I have saved them");
    await page.getByText(said).waitFor();
  }

  stage.run("jon", ["shares", "entrust", "bob"], fresh[0]);
  stage.run("bob", ["sync"]);
  const friend = await stage.open("bob");
  await friend.getByRole("link", { name: "People" }).click();
  await friend.getByText("Reveal").first().click();
  assert.equal(await friend.locator("dialog code").first().innerText(), fresh[0]);
});

test("a sign-up with no answer says to press Continue again, which finishes it", async () => {
  const page = await stage.open("kim");
  await answerOnce(page, "signup", { exit: 4, error: "check the status" });
  await press(page, "Create an account");
  await page.getByLabel("Your name").fill("kim");
  await press(page, "Continue");
  await page.getByText("Press Continue again").waitFor();
  await press(page, "Continue");
  await page.getByText("Save your recovery shares").waitFor();
});

test("the archive hides no unread or unsent message, and a deleted one is not unread", async () => {
  const { page, bob } = await chatWithBob("lou");
  await toList(page);
  bob("send", "stays");
  bob("delete", JSON.parse(bob("send", "goes")).id);
  stage.run("lou", ["archive", "@bob"]);
  await page.getByRole("button", { name: "Archived (1) 1 unread" }).click();
  await entry(page, "@bob").click();
  await page.route("**/api/run", (route) =>
    route.request().postDataJSON().queue ? route.abort() : route.fallback(),
  );
  await type(page, "stuck");
  await toList(page);
  await page.getByText("Leave the archive").waitFor({ state: "hidden" });
  await entry(page, "@bob").getByText("Not sent").waitFor();
});

test("a long unread message is shown from its beginning, and marks cut no name", async () => {
  const { page, bob } = await chatWithBob("max");
  await toList(page);
  bob("send", "line\n".repeat(80));
  for (const mark of ["pin", "mute"]) stage.run("max", [mark, "@bob"]);
  await entry(page, "@bob").getByText("pinned · muted").waitFor();
  await entry(page, "@bob").locator(".badge").waitFor();
  await page.evaluate(() => document.documentElement.style.setProperty("font-size", "24px"));
  assert(
    await entry(page, "@bob")
      .locator(".title")
      .evaluate((it) => it.scrollWidth <= it.clientWidth),
  );
  await entry(page, "@bob").click();
  await box(page).waitFor();
  await page.waitForFunction(
    () => (document.querySelector(".new")?.getBoundingClientRect().top ?? 0) > 0,
  );
});

test("the banner goes on saying that the account is closed", async () => {
  const { page } = await chatWithBob("ned");
  stage.run("operator", [
    "cluster",
    "account",
    "close",
    "ned",
    "--operator",
    `${stage.folder}/dev/operator`,
  ]);
  await page.locator(".banner").getByText("has closed this account").waitFor();
});

test("a draft that can't be stored holds up no other chat's", async () => {
  const { page } = await chatWithBob("oda");
  await page.route("**/api/run", (route) =>
    route.request().postDataJSON().keep_draft?.chat === "@bob" ? route.abort() : route.fallback(),
  );
  await box(page).fill("stuck");
  await toList(page);
  await fillDialog(page, "New chat", { "Their name": "oda" });
  await page.locator(".chat h2").getByText("@oda").waitFor();
  await box(page).fill("kept");
  await until(() =>
    page.evaluate('import("/api.js").then(async (it) => (await it.all("drafts")).length)'),
  );
});
