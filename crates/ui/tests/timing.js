// Times a browser's device: `node tests/timing.js catch-up|open|resume [MODULE_FOLDER...]`.
// It takes turns among the modules that it is given. Set LANTERNPOST to a release build.

import assert from "node:assert/strict";
import { cpSync, readFileSync, rmSync } from "node:fs";
import { firstRun, setHidden, until } from "./harness.js";
import { processesOf, Site } from "./site.js";

/** @typedef {import("playwright-core").Page} Page */

const ROUNDS = 3;
const TOUCH = { hasTouch: true, isMobile: true };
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
  const page = await site.browse("tablet", TOUCH);
  await firstRun(page, "Link to my account", { "Your name": "ada" });
  site.run("ada", ["device", "approve", await page.locator("code.secret").innerText()]);
  await shownAt(page, "hello");
  return page;
}

/**
 * Opens copies of the tablet's closed profile, which must download the app again.
 * @param {(page: Page) => Promise<string>} measure
 */
async function inTurns(measure) {
  for (let round = 0; round < ROUNDS; round++) {
    for (const folder of folders.length > 0 ? folders : [""]) {
      if (folder) site.useModule(folder);
      // The service worker would keep the first module.
      const filter = (/** @type {string} */ path) => !path.includes("Service Worker");
      cpSync(site.profile("tablet"), site.profile("copy"), { recursive: true, filter });
      const page = await site.browse("copy", TOUCH);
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
    for (let round = 0; round < ROUNDS; round++) {
      const page = await site.browse("tablet", TOUCH);
      const at = await shownAt(page, "note 99999:");
      console.log(`with the app kept, list at ${at} ms, ${await megabytes(page)} MB`);
      await timeReturns(page, round);
      await page.context().close();
    }
  },

  async resume(page) {
    for (let round = 0; round < ROUNDS; round++) await timeReturns(page, round);
  },
};

/**
 * From a change of network, and from resuming, until a missed message shows. Round trips take 150 ms.
 * @param {Page} page
 * @param {number} round
 */
async function timeReturns(page, round) {
  /** @type {(what: string, begin: () => Promise<unknown>) => Promise<void>} */
  const time = async (what, begin) => {
    site.cutOff(true);
    site.run("bob", ["send", "@ada", `${what} ${round}`]);
    site.cutOff(false);
    const from = Math.round(await page.evaluate(() => performance.now()));
    await begin();
    console.log(`${what}: current after ${(await shownAt(page, `${what} ${round}`)) - from} ms`);
  };
  site.run("bob", ["send", "@ada", `connected ${round}`]);
  await shownAt(page, `connected ${round}`);
  site.delayMs = 75;
  await time("new network", () => page.evaluate(() => dispatchEvent(new Event("online"))));
  await setHidden(page, true);
  await until(() => page.workers().length === 0);
  await time("resumed", () => setHidden(page, false));
  site.delayMs = 0;
}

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
