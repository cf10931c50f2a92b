// A tab that the browser really freezes. Playwright prevents that, so this speaks to Chromium itself.

import { spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { after, before, test } from "node:test";
import { CHROMIUM, until } from "./harness.js";
import { Site } from "./site.js";

const site = new Site();
before(() => site.start());
after(() => site.stop());

/** @param {string} profile */
function startChromium(profile) {
  const args = [
    "--headless",
    "--no-sandbox",
    "--remote-debugging-pipe",
    `--user-data-dir=${profile}`,
  ];
  const child = spawn(CHROMIUM, args, { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"] });
  const [requests, replies] = /** @type {import("node:net").Socket[]} */ (child.stdio.slice(3));
  const answers = new EventEmitter();
  let [rest, lastId] = ["", 0];
  replies?.setEncoding("utf8").on("data", (text) => {
    const whole = (rest + text).split("\0");
    rest = whole.pop() ?? "";
    for (const { id, result } of whole.map((it) => JSON.parse(it))) answers.emit(`${id}`, result);
  });
  /**
   * @param {string} method
   * @param {object} [params]
   * @param {string} [sessionId]
   */
  const call = async (method, params, sessionId) => {
    requests?.write(`${JSON.stringify({ id: ++lastId, method, params, sessionId })}\0`);
    return (await once(answers, `${lastId}`))[0];
  };
  const openTab = async (url = site.url) => {
    const { targetId } = await call("Target.createTarget", { url });
    const { sessionId } = await call("Target.attachToTarget", { targetId, flatten: true });
    const evaluate = async (/** @type {string} */ expression) =>
      (await call("Runtime.evaluate", { expression }, sessionId))?.result.value;
    return {
      evaluate,
      raise: () => call("Target.activateTarget", { targetId }),
      /** @param {string} text */
      shows: (text) =>
        until(async () => (await evaluate("document.body?.textContent"))?.includes(text)),
      /** @param {"frozen" | "active"} state */
      become: (state) => call("Page.setWebLifecycleState", { state }, sessionId),
    };
  };
  const stop = () => Promise.all([once(child, "exit"), void call("Browser.close")]);
  return { openTab, stop };
}

test("a frozen tab leaves the device to another, and follows again when it resumes", async (context) => {
  await (await site.join("ada")).page.context().close();
  site.signUp("bob");
  const browser = startChromium(site.profile("ada"));
  context.after(browser.stop);
  const first = await browser.openTab();
  await first.shows("No chats yet.");
  const second = await browser.openTab();
  await second.shows("No chats yet.");

  await first.become("frozen");
  site.run("bob", ["send", "@ada", "meanwhile"]);
  await second.shows("@bob");
  await first.become("active");
  await first.shows("@bob");

  // With every tab frozen, the one that resumes takes the device back.
  await first.become("frozen");
  await second.become("frozen");
  site.signUp("cyd");
  site.run("cyd", ["send", "@ada", "anyone?"]);
  await first.become("active");
  await first.shows("@cyd");
});

test("a tab that is really in the background marks nothing as read until it is back", async (context) => {
  const { page, tell } = await site.pair("cy", "dee");
  const address = page.url();
  await page.context().close();
  const browser = startChromium(site.profile("cy"));
  context.after(browser.stop);
  const chat = await browser.openTab(address);
  await chat.shows("hello");
  await browser.openTab("about:blank");
  await until(() => chat.evaluate("document.hidden"));
  for (const text of ["one unseen", "two unseen"]) {
    tell(text);
    await chat.shows(text);
  }
  await until(async () => (await chat.evaluate("document.title")) === "(2) Lanternpost");
  await chat.raise();
  await until(async () => (await chat.evaluate("document.title")) === "Lanternpost");
});
