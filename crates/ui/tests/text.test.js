// Links, emoji, directions and times as people write and read them, and what the browser gets to keep.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { after, before, test } from "node:test";
import { entry, fillDialog, message, press, Stage, say, until } from "./harness.js";

const stage = new Stage();
before(() => stage.start());
after(() => stage.stop());

/**
 * A page at an account's chat with itself.
 * @param {string} name
 */
async function alone(name) {
  stage.signUp(name);
  const page = await stage.open(name);
  await fillDialog(page, "New chat", { "Their name": name });
  return page;
}

test("a link keeps its own brackets, and none of the sentence around it", async () => {
  const page = await alone("ann");
  const links = [
    "https://example.org/Tea_(drink)",
    "https://example.org/a",
    "https://example.org/b",
  ];
  await say(page, `(see ${links[0]}). «${links[1]}» ${links[2]}。次の文`);
  assert.deepEqual(await page.getByRole("log").getByRole("link").allInnerTexts(), links);
});

test("each line of a message runs in its own direction", async () => {
  const page = await alone("bea");
  stage.run("bea", ["send", "@bea", "שלום\nHello!"]);
  const [h, mark] = await page.locator("article .text").evaluate((node) =>
    [5, 10].map((at) => {
      const range = new Range();
      range.setStart(node.firstChild ?? node, at);
      range.setEnd(node.firstChild ?? node, at + 1);
      return range.getBoundingClientRect().x;
    }),
  );
  assert(Number(h) < Number(mark));
});

test("no direction override reorders a message", async () => {
  const page = await alone("bidi");
  stage.run("bidi", ["send", "@bidi", "pay \u202e001\u202c \u2067now"]);
  assert.equal(await page.locator("article .text").textContent(), "pay 001 now");
});

test("an emoji with and without its selector has one count", async () => {
  for (const name of ["cy", "di"]) stage.signUp(name);
  const { id } = JSON.parse(stage.run("cy", ["send", "@di", "hello"]));
  stage.run("cy", ["react", "@di", id, "\u2764"]);
  stage.run("di", ["react", "@cy", id, "\u2764\ufe0f"]);
  const page = await stage.open("cy");
  await entry(page, "@di").click();
  await page.locator(".chip").getByText("2").waitFor();
});

test("times follow the computer into another zone", async () => {
  const page = await alone("ed");
  const browser = await page.context().newCDPSession(page);
  await say(page, "before the flight");
  const { at_ms } = JSON.parse(stage.run("ed", ["history", "@ed"]));
  const timeZone = "Asia/Kathmandu";
  await browser.send("Emulation.setTimezoneOverride", { timezoneId: timeZone });
  await say(page, "landed");
  const expected = await page.evaluate(
    ({ at_ms, timeZone }) =>
      new Date(at_ms).toLocaleTimeString([], { timeStyle: "short", timeZone }),
    { at_ms, timeZone },
  );
  const time = message(page, "before the flight").locator("time");
  await until(async () => (await time.textContent()) === expected);
});

test("the browser is given no text to keep, and no name in an address", async () => {
  const page = await alone("flora");
  await say(page, "a secret");
  await press(page, "New group");
  const fields = page.locator("textarea, input:not([type=checkbox])");
  const kept = await fields.evaluateAll((all) => all.map((it) => it.getAttribute("autocomplete")));
  assert.deepEqual([...new Set(kept)], ["off"]);
  const stored = await page.evaluate(() => JSON.stringify([localStorage, sessionStorage]));
  assert.doesNotMatch(page.url() + (await page.title()) + stored, /flora|secret/);
});

test("a chosen port has a new origin at each start, which no one else can listen for", async () => {
  stage.signUp("gil");
  // Ports that the system hands out begin far higher, so only another test's choice could collide.
  const port = 2000 + (process.pid % 3000);
  const first = new URL(await stage.serve("gil", ["--port", String(port)]));
  await stage.stopServing("gil", "SIGTERM");
  const page = await stage.open("gil", {}, ["--port", String(port)]);
  await page.getByText("Pick a chat").waitFor();
  assert.notEqual(new URL(page.url()).origin, first.origin);
  const squatter = createServer().unref().listen(port, "::1");
  await assert.rejects(once(squatter, "listening"));
});
