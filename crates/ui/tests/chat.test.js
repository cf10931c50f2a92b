// Writing, reading and being told, in the states that a chat can be in.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { box, entry, message, press, Stage, say, shot, type, until } from "./harness.js";

const stage = new Stage();
before(() => stage.start());
after(() => stage.stop());

/** @typedef {import("playwright-core").Page} Page */

/**
 * Two accounts. The first has accepted the second's "hello", and is looking at it.
 * @param {string} me
 * @param {string} other
 */
async function pair(me, other) {
  stage.signUp(me);
  stage.signUp(other);
  /** @type {(text: string) => string} */
  const tell = (text) => stage.run(other, ["send", `@${me}`, "--lines"], text);
  const hello = JSON.parse(tell("hello")).id;
  stage.run(me, ["accept", `@${other}`]);
  const page = await stage.open(me);
  await entry(page, `@${other}`).click();
  await message(page, "hello").waitFor();
  return { page, tell, hello };
}

/**
 * @param {Page} page
 * @param {string} text
 */
async function replyTo(page, text) {
  await message(page, text).locator(".bubble").hover();
  await press(message(page, text), "Reply");
}

/** @param {Page} page */
function leaveChat(page) {
  return page.getByRole("link", { name: "People" }).click();
}

/**
 * The `seq` of each message that ends above the window's lower edge.
 * @param {Page} page
 */
function inSight(page) {
  return page
    .locator(".timeline")
    .evaluate((window) =>
      [...window.querySelectorAll("article")]
        .filter((it) => it.getBoundingClientRect().bottom <= window.getBoundingClientRect().bottom)
        .map((it) => Number(it.dataset.key)),
    );
}

/** @param {Page} page */
async function newInSight(page) {
  const first = Number(await page.locator("article:has(.new)").getAttribute("data-key"));
  return (await inSight(page)).filter((seq) => seq >= first).length;
}

/** @type {(word: string, count: number) => string} */
const numbered = (word, count) =>
  Array.from({ length: count }, (_, at) => `${word} ${at}`).join("\n");

test("a draft keeps what it replies to, and what can't be sent is refused and editable", async () => {
  const { page, hello } = await pair("amy", "ben");
  await replyTo(page, "hello");
  await box(page).fill("who is this?");
  await leaveChat(page);
  await entry(page, "@ben").getByText("Draft:").click();
  await page.getByText("Replying to ben").waitFor();
  const tab = await page.context().newPage();
  await tab.goto(page.url());
  await tab.getByText("Replying to ben").waitFor();
  await until(async () => (await box(tab).inputValue()) === "who is this?");

  stage.run("ben", ["delete", "@amy", hello]);
  await page.getByRole("log").getByText("This message was deleted.").waitFor();
  await press(page, "Send");
  await tab.getByText(/^Refused.*deleted/).waitFor();
  await entry(page, "@ben").getByText("Not sent:").waitFor();
  await shot(page, "refused");
  await press(page.locator(".outgoing"), "Edit");
  await until(async () => (await box(page).inputValue()) === "who is this?");
  assert.equal(await page.getByText("Replying to").count(), 0);
  await press(page, "Send");
  await message(page, "who is this?").waitFor();

  await type(page, "long ".repeat(14_000));
  await page.getByText(/^Refused.*at most/).waitFor();
  await press(page.locator(".outgoing"), "Edit");
  await until(async () => (await box(page).inputValue()).length === 70_000);
});

test("the timeline follows under a growing box, marks all that was seen, and shows what is new", async () => {
  const { page, tell } = await pair("cat", "dan");
  /** @param {string} text */
  const isInSight = async (text) => {
    const [it, window] = await Promise.all([
      message(page, text).boundingBox(),
      page.locator(".timeline").boundingBox(),
    ]);
    return it && window && it.y >= window.y && it.y + it.height <= window.y + window.height;
  };
  tell(numbered("old", 30));
  await replyTo(page, "old 29");
  // Once the read mark has come back, no news is left that would redraw the timeline anyway.
  await entry(page, "@dan").locator(".badge").waitFor({ state: "detached" });
  await box(page).fill("a\nb\nc\nd\ne\nf");
  await page.evaluate(() => new Promise((drawn) => requestAnimationFrame(() => setTimeout(drawn))));
  assert(await isInSight("old 29"));
  for (const text of ["quick", "quicker"]) {
    tell(text);
    await until(() => isInSight(text));
  }
  await leaveChat(page);
  await until(() => JSON.parse(stage.run("cat", ["chats"])).unread === 0);

  tell(numbered("new", 100));
  await entry(page, "@dan").getByText("100", { exact: true }).click();
  await message(page, "new 0").getByText("New messages").waitFor();
  await until(() => isInSight("new 0"));
  await shot(page, "new-messages");
});

test("links open, and search shows each match and offers more", async () => {
  const { page, tell } = await pair("eli", "fox");
  tell(`${numbered(`${"far ".repeat(80)}cafe\u0301`, 51)}
(see https://example.org/a?b=c). javascript:alert(1) https://example.org@example.net/`);
  const link = page.getByRole("log").getByRole("link");
  assert.equal(await link.getAttribute("href"), "https://example.org/a?b=c");
  assert.equal(await link.getAttribute("rel"), "noopener noreferrer");
  await page.getByLabel("Search").fill("CAF\u00c9");
  await page.getByText("fox: …far far far cafe\u0301 50").waitFor();
  await shot(page, "search-more");
  await press(page, "Show older results");
  await page.getByText("fox: …far far far cafe\u0301 0").waitFor();
  assert(await page.getByText("Show older results").isHidden());
});

test("a blocked person's chat says so and takes no text, and unblocking restores it", async () => {
  const { page } = await pair("gil", "hob");
  await press(page, "Details");
  await press(page, "Block");
  await page.getByText("You have blocked @hob").waitFor();
  assert(await box(page).isHidden());
  await message(page, "hello").waitFor({ state: "detached" });
  await press(page, "Unblock");
  await box(page).waitFor();
  await message(page, "hello").waitFor();
  assert.equal(await page.getByText("request").count(), 0);
});

test("removing and leaving are asked about and shown, and one who is out is offered no writing", async () => {
  const { page } = await pair("ivy", "jon");
  stage.signUp("kim");
  stage.run("ivy", ["group", "create", "club", "jon"]);
  stage.run("jon", ["accept", "club"]);
  stage.run("jon", ["send", "club", "glad to be here"]);
  stage.run("ivy", ["group", "add", "club", "kim"]);
  stage.run("kim", ["group", "leave", "club"]);
  stage.run("ivy", ["send", "club", "that was quick"]);
  const jon = await stage.open("jon");
  for (const it of [page, jon]) await entry(it, "club").click();
  await message(jon, "glad to be here")
    .locator("button", { hasText: "Edit" })
    .waitFor({ state: "attached" });
  await press(jon, "Details");
  await press(jon, "Leave the group");
  await jon.getByText("Leave this group?").waitFor();
  await jon.reload();
  await page.getByText("Group of 2").waitFor();
  await press(page, "Details");
  await press(page, "Remove");
  await press(page.getByRole("dialog", { name: "Remove @jon?" }), "Remove");
  await jon.getByText("You are no longer in this group.").waitFor();
  await page.getByText("@ivy removed @jon").waitFor();
  const lines = await page.locator(".timeline :is(.change, .text)").allInnerTexts();
  const changes = ["@ivy added @kim", "@kim left", "that was quick", "@ivy removed @jon"];
  assert.deepEqual(lines, ["@ivy added @jon", "glad to be here", ...changes]);
  await message(jon, "glad to be here").getByText("@ivy added @jon").waitFor();
  await shot(jon, "members");
  await until(async () => (await message(jon, "glad to be here").locator("button").count()) === 0);
});

test("a message elsewhere is notified, unless it is a stranger's or the page is muted", async () => {
  const { page, tell } = await pair("lee", "max");
  stage.signUp("pest");
  await page.addInitScript(() => {
    // A browser with no screen shows none, so this one lists them in the page.
    class Listed {
      static permission = "default";
      static requestPermission = async () => Object.assign(Listed, { permission: "granted" });
      /** @param {string} title @param {{body: string}} options */
      constructor(title, { body }) {
        document.body.dataset.told = `${document.body.dataset.told ?? ""}${title} ${body};`;
        Object.assign(window, { latest: this });
      }
      close() {
        Object.assign(this, { closed: true });
      }
    }
    Object.assign(window, { Notification: Listed });
  });
  await page.reload();
  await press(page, "Notify me");
  tell("in sight");
  await message(page, "in sight").waitFor();
  // Whether to notify is decided when the list of chats learns of a message.
  await entry(page, "@max").getByText("in sight", { exact: true }).waitFor();
  await leaveChat(page);
  stage.run("pest", ["send", "@lee", "buy now"]);
  const { id } = JSON.parse(tell("out of sight"));
  await page.locator("body[data-told]").waitFor();
  stage.run("max", ["delete", "@lee", id]);
  await until(() => page.evaluate("latest.closed"));
  await press(page, "Mute");
  tell("muted");
  await entry(page, "@max").getByText("muted").waitFor();
  assert.equal(await page.locator("body").getAttribute("data-told"), "@max out of sight;");
  await page.evaluate("latest.onclick()");
  await message(page, "muted").waitFor();
});

test("text that is edited away or deleted elsewhere leaves the reply bar and the edit box", async () => {
  const { page, hello } = await pair("ned", "oli");
  const bar = page.locator(".composer .preview");
  await replyTo(page, "hello");
  await bar.getByText("hello", { exact: true }).waitFor();
  await until(() => stage.run("ned", ["chats"]).includes('"unread":0'));
  stage.run("oli", ["edit", "@ned", hello, "good day"]);
  await bar.getByText("good day", { exact: true }).waitFor();
  stage.run("oli", ["delete", "@ned", hello]);
  await bar.getByText(/^\(.*deleted.*\)$/).waitFor();
  await press(page, "Cancel");

  const { id } = JSON.parse(stage.run("ned", ["send", "@oli", "a secret"]));
  const kept = page.waitForResponse((it) => !!it.request().postDataJSON()?.keep_draft?.draft.edit);
  await message(page, "a secret").press("e");
  await kept;
  await page.evaluate('import("/unsent.js").then((it) => it.loadUnsent())');
  stage.run("ned", ["edit", "@oli", id, "no secret"]);
  await until(async () => (await box(page).inputValue()) === "no secret");
  await box(page).fill("no secret at all");
  stage.run("ned", ["delete", "@oli", id]);
  await bar.waitFor({ state: "detached" });
  await press(page.getByLabel("The message that you were editing was deleted"), "Close");
  assert.equal(await box(page).inputValue(), "");
});

test("eight tabs all work, also once the first is closed", async () => {
  const { page, tell } = await pair("pam", "quin");
  const tabs = [];
  for (let count = 1; count < 8; count++) {
    const tab = await page.context().newPage();
    await tab.goto(page.url());
    await message(tab, "hello").waitFor();
    tabs.push(tab);
  }
  await say(page, "from the first");
  await page.close();
  tell("to the rest");
  for (const tab of tabs) await message(tab, "to the rest").waitFor();
  await page.context().close();
});

test("a chat that opens at its first unread message does not mark the rest as read", async () => {
  const { page, tell } = await pair("uma", "vic");
  await leaveChat(page);
  tell(numbered("unread", 300));
  await entry(page, "@vic").getByText("unread 299").waitFor();
  /** @type {number[]} */
  const marks = [];
  await page.route("**/api/run", async (route) => {
    const { seen, history } = route.request().postDataJSON();
    if (seen) marks.push(seen.seq);
    // The end has been drawn, and two frames let its scrolling be heard of.
    for (let frame = 0; history?.before && frame < 2; frame++) {
      await page.evaluate(() => new Promise(requestAnimationFrame));
    }
    await route.fallback();
  });
  await entry(page, "@vic").click();
  await page.getByText("unread 0", { exact: true }).waitFor();
  await until(() => marks.length > 0);
  assert.deepEqual([...new Set(marks)], [(await inSight(page)).at(-1)]);
  await page.unrouteAll({ behavior: "wait" });
});

test("a message that had to wait does not mark what came meanwhile as read", async () => {
  const { page, tell } = await pair("wes", "xia");
  const unread = () => JSON.parse(stage.run("wes", ["chats"])).unread;
  await until(() => unread() === 0);
  let isCutOff = true;
  await page.route("**/api/run", (route) =>
    isCutOff && route.request().postDataJSON().queue
      ? route.fulfill({ body: '{"error":"no answer","exit":4}\n' })
      : route.fallback(),
  );
  await type(page, "on my way");
  await leaveChat(page);
  await page.getByRole("heading", { name: "People" }).waitFor();
  tell(numbered("cancelled", 100));
  isCutOff = false;
  await until(() => stage.run("wes", ["history", "@xia"]).includes("on my way"));
  assert.equal(unread(), 100);

  await entry(page, "@xia").getByText("100", { exact: true }).click();
  await message(page, "cancelled 0").getByText("New messages").waitFor();
  await until(async () => unread() === 100 - (await newInSight(page)));
  await press(page, "Latest ↓");
  await until(() => unread() === 0);
});

test("a tab that comes back from the background is at its first unread message", async () => {
  const { page, tell } = await pair("yan", "zed");
  await until(() => JSON.parse(stage.run("yan", ["chats"])).unread === 0);
  /** @param {boolean} value */
  const hide = (value) =>
    page.evaluate((value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }, value);
  await hide(true);
  tell(numbered("away", 100));
  await entry(page, "@zed").getByText("100", { exact: true }).waitFor();
  await page.getByRole("button", { name: "Latest ↓" }).waitFor();
  await hide(false);
  await message(page, "away 0").getByText("New messages").waitFor();
  const unseen = 100 - (await newInSight(page));
  await until(() => JSON.parse(stage.run("yan", ["chats"])).unread === unseen);
});

test("Reply, Edit and Esc ask before they drop an edit that is being typed", async () => {
  const { page } = await pair("abe", "bea");
  for (const text of ["one", "two"]) await say(page, text);
  await message(page, "two").press("e");
  await message(page, "one").press("e");
  await box(page).fill("one, with care");
  const dialog = page.getByLabel("Discard your edit?");
  await message(page, "two").press("e");
  await press(dialog, "Close");
  await dialog.waitFor({ state: "detached" });
  await box(page).press("Escape");
  await press(dialog, "Close");
  await dialog.waitFor({ state: "detached" });
  assert.equal(await box(page).inputValue(), "one, with care");
  await message(page, "hello").press("r");
  await press(dialog, "Discard");
  await page.getByText("Replying to bea").waitFor();
  assert.equal(await box(page).inputValue(), "");
});

test("a long backlog opens at its first message, and what is seen of it is read", async () => {
  const { page, tell } = await pair("cal", "dot");
  const chat = () => JSON.parse(stage.run("cal", ["chats"]));
  await until(() => chat().unread === 0);
  await leaveChat(page);
  await page.getByRole("heading", { name: "People" }).waitFor();
  tell(numbered("backlog", 1500));
  await entry(page, "@dot").getByText("backlog 1499").click();
  await message(page, "backlog 0").getByText("New messages").waitFor();
  await until(async () => chat().first_unread - 1 === (await inSight(page)).at(-1));
});
