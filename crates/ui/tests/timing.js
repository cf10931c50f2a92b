// Times a browser's device: `node tests/timing.js catch-up|open|resume [MODULE_FOLDER...]`.
// It takes turns among the modules that it is given. Set LANTERNPOST to a release build.

import assert from "node:assert/strict";
import { cpSync, readFileSync, rmSync } from "node:fs";
import { firstRun } from "./harness.js";
import { processesOf, Site } from "./site.js";

/** @typedef {import("playwright-core").Page} Page */

const ROUNDS = 3;
const [scenario = "", ...folders] = process.argv.slice(2);
const site = new Site();

/** @type {(from: number, count: number) => string} */
const notes = (from, count) =>
  Array.from({ length: count }, (_, at) => `note ${from + at}: the quick brown fox.`).join("\n");

/**
 * The time from the page's start until the list of chats shows `text`.
 * @param {Page} page
 * @param {string} text
 */
async function shownAt(page, text) {
  const isShown = (/** @type {string} */ text) =>
    document.querySelector("nav")?.textContent?.includes(text) && performance.now();
  const at = await page.waitForFunction(isShown, text, { polling: 10, timeout: 300_000 });
  return Math.round(Number(await at.jsonValue()));
}

/**
 * The most that a tab's process holds in memory, the worker included. Shared pages count in part.
 * @param {Page} page
 */
async function megabytes(page) {
  const tabs = (await processesOf(page)).filter((it) => it.type === "renderer");
  const usage = tabs.map(({ id }) => readFileSync(`/proc/${id}/smaps_rollup`, "utf8"));
  return Math.round(Math.max(...usage.map((it) => Number(/Pss: +(\d+)/.exec(it)?.[1]))) / 1024);
}

/** A second device of the account ada, which has seen bob's first message. */
async function tablet() {
  site.signUp("ada");
  site.signUp("bob");
  site.run("bob", ["send", "@ada", "hello"]);
  site.run("ada", ["accept", "@bob"]);
  const page = await site.browse("tablet");
  await firstRun(page, "Link to my account", { "Your name": "ada" });
  site.run("ada", ["device", "approve", await page.locator("code.secret").innerText()]);
  await shownAt(page, "hello");
  return page;
}

/**
 * Opens copies of the tablet's closed profile.
 * @param {(page: Page) => Promise<string>} measure
 */
async function inTurns(measure) {
  for (let round = 0; round < ROUNDS; round++) {
    for (const folder of folders.length > 0 ? folders : [""]) {
      if (folder) site.useModule(folder);
      // The service worker would keep the first module.
      const filter = (/** @type {string} */ path) => !path.includes("Service Worker");
      cpSync(site.profile("tablet"), site.profile("copy"), { recursive: true, filter });
      const page = await site.browse("copy");
      console.log(await measure(page), `${await megabytes(page)} MB`, folder);
      await page.context().close();
      rmSync(site.profile("copy"), { recursive: true });
    }
  }
}

/** @type {Record<string, (page: Page) => Promise<void>>} */
const SCENARIOS = {
  /** 40,000 messages over 300 epochs. */
  async "catch-up"(page) {
    await page.context().close();
    for (let epoch = 0; epoch < 300; epoch++) {
      site.run("ada", ["rotate"]);
      site.run("bob", ["send", "@ada", "--lines"], notes(epoch * 133, epoch < 299 ? 133 : 233));
    }
    await inTurns(async (page) => {
      const times = [await shownAt(page, "@bob"), await shownAt(page, "note 39999:")];
      assert.equal(await page.evaluate(countHistory, "@bob"), 40_001);
      return `list at ${times[0]} ms, last message at ${times[1]} ms,`;
    });
  },

  /** 1,000 chats and 100,000 messages, which the device already has. */
  async open(page) {
    await page.goto("about:blank");
    await site.owner("ada");
    for (let chat = 0; chat < 1000; chat++) {
      site.run("ada", ["group", "create", `group ${chat}`]);
      site.run("ada", ["send", `group ${chat}`, "--lines"], notes(chat * 100, 100));
    }
    await page.goto(site.url);
    const hasAll = () =>
      document.querySelector("nav")?.textContent?.match(/99: the/g)?.length === 1000;
    await page.waitForFunction(hasAll, null, { polling: 1000, timeout: 600_000 });
    await page.context().close();
    await inTurns(async (page) => `list at ${await shownAt(page, "note 99999:")} ms,`);
  },

  /** From a change of network until a missed message shows, with round trips of 150 ms. */
  async resume(page) {
    site.delayMs = 75;
    for (let round = 0; round < ROUNDS; round++) {
      site.cutOff(true);
      site.run("bob", ["send", "@ada", `missed ${round}`]);
      site.cutOff(false);
      const from = await page.evaluate(
        () => dispatchEvent(new Event("online")) && performance.now(),
      );
      console.log(
        `current after ${(await shownAt(page, `missed ${round}`)) - Math.round(+from)} ms`,
      );
    }
  },
};

/** @param {string} chat */
async function countHistory(chat) {
  const { all } = await import(`${location.origin}/api.js`);
  return (await all({ history: { chat } })).length;
}

const play = SCENARIOS[scenario] ?? assert.fail(`choose among ${Object.keys(SCENARIOS)}`);
try {
  await site.start([], folders[0]);
  await play(await tablet());
} finally {
  await site.stop();
}
