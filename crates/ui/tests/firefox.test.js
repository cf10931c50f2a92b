// The main path of a browser's device in Firefox, which is driven through WebDriver.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { entry, firstRun, message, PATIENCE_MS, say, until } from "./harness.js";
import { Site } from "./site.js";

const ENTER = "\uE007";

const site = new Site();
before(() => site.start());
after(() => site.stop());

async function startFirefox() {
  const args = ["--port", "0", "--websocket-port", "0", "--profile-root", site.folder];
  const driver = spawn("geckodriver", args, { stdio: ["ignore", "pipe", "ignore"] });
  process.once("exit", () => driver.kill());
  const [listening] = await once(createInterface(driver.stdout), "line");
  let base = `http://${/127\.0\.0\.1:\d+/.exec(listening)}/session`;
  /** @type {(path: string, body?: object, method?: string) => Promise<Record<string, string>>} */
  const call = async (path, body = {}, method = "POST") => {
    const headers = { "content-type": "application/json" };
    const response = await fetch(base + path, { method, headers, body: JSON.stringify(body) });
    const { value } = await response.json();
    return response.ok ? value : assert.fail(`${JSON.stringify(body)}: ${value.message}`);
  };
  const binary = execFileSync("which", ["firefox-esr"], { encoding: "utf8" }).trim();
  const prefs = {
    "dom.push.serverURL": `ws://${site.push.address}/`,
    "dom.push.testing.allowInsecureServerURL": true,
    "dom.push.connection.enabled": true,
    "permissions.default.desktop-notification": 1,
    "alerts.useSystemBackend": false,
  };
  const options = { "moz:firefoxOptions": { binary, prefs, args: ["-headless"] } };
  const alwaysMatch = { ...options, timeouts: { implicit: PATIENCE_MS } };
  base += `/${(await call("", { capabilities: { alwaysMatch } })).sessionId}`;
  /** @param {string} value */
  const find = async (value) =>
    `/element/${Object.values(await call("/element", { using: "xpath", value }))}`;
  return {
    call,
    find,
    /** @param {string} name */
    press: async (name) =>
      call(`${await find(`//button[.="${name}" or @aria-label="${name}"]`)}/click`),
    /** @type {(path: string, text: string) => Promise<unknown>} */
    type: async (path, text) => call(`${await find(path)}/value`, { text }),
    async stop() {
      await call("", {}, "DELETE");
      driver.kill();
    },
  };
}

test("Firefox signs up, chats through faults, links a phone, shows its history with no front in reach, and is woken", async (context) => {
  const firefox = await startFirefox();
  context.after(() => firefox.stop());
  const { page: bob } = await site.join("bob");

  await firefox.call("/url", { url: site.url });
  await firefox.press("Create an account");
  await firefox.type("//form//input", `ada${ENTER}`);
  await firefox.press("I have saved them");
  await firefox.press("New chat");
  await firefox.type("//dialog//input", `bob${ENTER}`);
  await firefox.type("//textarea", `from Firefox${ENTER}`);
  await firefox.find('//article//*[@aria-label="Saved"]');
  await entry(bob, "@ada").click();
  await message(bob, "from Firefox").waitFor();
  site.signalNodes("SIGKILL", 1);
  await site.killFront();
  await say(bob, "to Firefox");
  await firefox.find('//article//*[.="to Firefox"]');

  await firefox.call(`${await firefox.find('//a[@href="#/devices"]')}/click`);
  await firefox.find('//p[.="You are notified even while the app is closed."]');
  const phone = await site.browse("phone");
  await firstRun(phone, "Link to my account", { "Your name": "ada" });
  await firefox.type(
    "//main//form//input",
    (await phone.locator("code.secret").innerText()) + ENTER,
  );
  await entry(phone, "@bob").getByText("to Firefox").waitFor();
  await phone.context().close();
  await firefox.call("/back");

  site.cutOff(true);
  await firefox.call("/refresh");
  await firefox.find('//article//*[.="to Firefox"]');

  // This closes the app, and stays in its origin.
  await firefox.call("/url", { url: new URL("/icon.svg", site.url) });
  site.cutOff(false);
  await say(bob, "by the push service");
  const script = `return navigator.serviceWorker.ready.then((it) => it.getNotifications())
    .then((all) => all.map((it) => it.body))`;
  await until(async () =>
    String(await firefox.call("/execute/sync", { script, args: [] })).includes("New message"),
  );
});
