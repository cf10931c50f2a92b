// A real cluster, real devices, and a real browser on their pages.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

const PROGRAM =
  process.env.LANTERNPOST ??
  fileURLToPath(new URL("../../../target/debug/lanternpost", import.meta.url));
export const CHROMIUM =
  process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 30_000);

export const PHONE = { viewport: { width: 390, height: 760 }, hasTouch: true, isMobile: true };

export class Stage {
  folder = mkdtempSync(join(tmpdir(), "lanternpost-browser-"));
  clusterFile = join(this.folder, "dev", "cluster.json");
  /** @type {string[]} What went wrong inside any page. */
  faults = [];
  #env = { ...process.env, LANTERNPOST_KEY: randomBytes(32).toString("hex") };
  /** @type {import("node:child_process").ChildProcess[]} */
  #children = [];
  /** @type {import("playwright-core").Browser | undefined} */
  #browser;

  /** @param {string[]} [args] For `dev`. */
  async start(args = []) {
    // Chromium itself crashes on about one start in a thousand, before it has seen any page.
    const launch = () => chromium.launch({ executablePath: CHROMIUM });
    this.#browser = await launch().catch(launch);
    await this.#firstLine(["dev", "--dir", join(this.folder, "dev"), ...args]);
  }

  async stop() {
    await this.#browser?.close();
    for (const child of this.#children.reverse()) {
      if (child.kill()) await once(child, "exit");
    }
    rmSync(this.folder, { recursive: true });
    assert.deepEqual(this.faults, []);
  }

  /**
   * Serves a home's page, and opens it in a browser profile of its own.
   * @param {string} home
   * @param {import("playwright-core").BrowserContextOptions} [options]
   * @param {string[]} [args]
   */
  async open(home, options = {}, args = ["--cluster", this.clusterFile]) {
    const [url, page] = await Promise.all([this.serve(home, args), this.blank(options)]);
    await page.goto(url);
    return page;
  }

  /**
   * Starts `ui`, and returns its link.
   * @param {string} home
   * @param {string[]} [args]
   * @returns {Promise<string>}
   */
  async serve(home, args = []) {
    return JSON.parse(await this.#firstLine([...this.#home(home), "ui", ...args])).url;
  }

  /**
   * Ends a home's latest `ui`.
   * @param {string} home
   * @param {NodeJS.Signals} signal
   */
  async stopServing(home, signal) {
    const folder = join(this.folder, home);
    const child = this.#children.findLast((it) => it.spawnargs.includes(folder));
    assert(child);
    child.kill(signal);
    await once(child, "exit");
  }

  /**
   * Makes an account in a home of its name, and returns its shares.
   * @param {string} name
   * @param {string[]} args
   * @returns {string[]}
   */
  signUp(name, ...args) {
    return JSON.parse(this.run(name, ["signup", name, "--cluster", this.clusterFile, ...args]))
      .shares;
  }

  /**
   * Links a second or third device, in a home of its label.
   * @param {string} name
   * @param {string} label
   */
  link(name, label) {
    const link = ["link", name, "--cluster", this.clusterFile, "--device", label, "--no-wait"];
    this.run(name, ["device", "approve", JSON.parse(this.run(label, link)).code]);
  }

  /** @param {import("playwright-core").BrowserContextOptions} [options] */
  async blank(options = {}) {
    assert(this.#browser);
    const page = await (
      await this.#browser.newContext({ viewport: { width: 1100, height: 680 }, ...options })
    ).newPage();
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.faults.push(String(error.stack)));
    return page;
  }

  /**
   * Runs a command that must succeed.
   * @param {string} home
   * @param {string[]} args
   * @param {string} [input]
   */
  run(home, args, input = "") {
    const options = { env: this.#env, input, maxBuffer: 1 << 30 };
    try {
      return execFileSync(PROGRAM, [...this.#home(home), ...args], options).toString();
    } catch (error) {
      // A send gives its reason on stdout, and the nodes' logs go with the stage.
      const { message, stdout } = /** @type {Error & {stdout: Buffer}} */ (error);
      const logs = this.#nodes().map((it) => readFileSync(it.log, "utf8").slice(-4000));
      console.error([new Date().toISOString(), message, stdout, ...logs].join("\n"));
      throw error;
    }
  }

  /**
   * The lines of a command that must succeed, without its events.
   * @param {string} home
   * @param {string[]} args
   * @returns {any[]}
   */
  lines(home, args) {
    const lines = this.run(home, args).split("\n").filter(Boolean);
    return lines.map((line) => JSON.parse(line)).filter((it) => it.id || !it.event);
  }

  /**
   * As `run`, for a command that needs a server of this process.
   * @param {string} home
   * @param {string[]} args
   */
  async runBeside(home, args) {
    return (await promisify(execFile)(PROGRAM, [...this.#home(home), ...args], { env: this.#env }))
      .stdout;
  }

  /**
   * Starts the example bot on a home.
   * @param {string} home
   */
  bot(home) {
    const script = fileURLToPath(new URL("../../../examples/echo_bot.py", import.meta.url));
    const env = { ...this.#env, PATH: `${dirname(PROGRAM)}:${process.env.PATH}` };
    // A process group of its own lets the test kill the bot and its commands together.
    return spawn("python3", [script, join(this.folder, home)], {
      env,
      stdio: "ignore",
      detached: true,
    });
  }

  /**
   * Starts a `watch`. As the first command on its home, it runs the device for later ones.
   * @param {string} home
   */
  async owner(home) {
    return (await this.launch([...this.#home(home), "watch", "--after", "start"])).child;
  }

  /**
   * Starts a command that runs until the stage stops, and waits until it is ready.
   * @param {string[]} args
   */
  async launch(args) {
    const ready = this.#firstLine(args);
    const child = this.#children.at(-1);
    assert(child);
    return { child, line: await ready };
  }

  /**
   * @param {NodeJS.Signals} signal
   * @param {number} [count]
   */
  signalNodes(signal, count) {
    for (const { pid } of this.#nodes().slice(0, count)) process.kill(pid, signal);
  }

  /** @returns {{pid: number, log: string}[]} */
  #nodes() {
    return JSON.parse(readFileSync(join(this.folder, "dev", "nodes.json"), "utf8"));
  }

  /** @param {string} home */
  #home(home) {
    return ["--json", "--home", join(this.folder, home)];
  }

  /** @param {string[]} args */
  async #firstLine(args) {
    const child = spawn(PROGRAM, args, { env: this.#env, stdio: ["ignore", "pipe", "pipe"] });
    child.stderr.on(
      "data",
      (text) => /^(error|warning|thread)/m.test(text) && process.stderr.write(text),
    );
    this.#children.push(child);
    for await (const line of createInterface(child.stdout)) {
      if (line.includes("ready")) return line;
    }
    throw new Error(`${args.join(" ")} ended before it was ready`);
  }
}

/**
 * Saves a screenshot if SCREENSHOTS names a folder.
 * @param {Page} page
 * @param {string} name
 */
export async function shot(page, name) {
  if (process.env.SCREENSHOTS)
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
}

/**
 * @param {Page | import("playwright-core").Locator} within
 * @param {string} name
 */
export function press(within, name) {
  return within.getByRole("button", { name, exact: true }).click();
}

/**
 * @param {Page} page
 * @param {string} text
 */
export function message(page, text) {
  return page
    .locator("article")
    .filter({ has: page.locator(".text").getByText(text, { exact: true }) });
}

/**
 * @param {Page} page
 * @param {string} text
 */
export async function type(page, text) {
  await box(page).fill(text);
  // On a touch screen, Enter starts a new line.
  const isTouch = await page.evaluate(() => matchMedia("(pointer: coarse)").matches);
  await (isTouch ? press(page, "Send") : box(page).press("Enter"));
}

/**
 * Sends a message, and waits until it is saved.
 * @param {Page} page
 * @param {string} text
 */
export async function say(page, text) {
  await type(page, text);
  await message(page, text).getByLabel("Saved").waitFor();
}

/**
 * @param {Page} page
 * @param {string} title
 */
export function entry(page, title) {
  return page
    .getByRole("navigation")
    .getByRole("link")
    .filter({ has: page.getByText(title, { exact: true }) });
}

/**
 * @param {Page} page
 * @param {string} choice
 * @param {Record<string, string>} fields
 */
export async function firstRun(page, choice, fields) {
  await press(page, choice);
  for (const [label, value] of Object.entries(fields)) await page.getByLabel(label).fill(value);
  await shot(page, choice.toLowerCase().replaceAll(" ", "-"));
  await press(page, "Continue");
}

/**
 * @param {Page} page
 * @param {string} opener
 * @param {Record<string, string>} fields
 */
export async function fillDialog(page, opener, fields) {
  await press(page, opener);
  const dialog = page.locator("dialog");
  for (const [label, value] of Object.entries(fields)) await dialog.getByLabel(label).fill(value);
  await page.keyboard.press("Enter");
  await dialog.waitFor({ state: "detached" });
}

/**
 * @param {Page} page
 * @param {Parameters<import("playwright-core").FileChooser["setFiles"]>[0]} files
 */
export async function choose(page, files) {
  await press(page, "Attach");
  const [chooser] = await Promise.all([
    page.waitForEvent("filechooser"),
    press(page, "Choose files"),
  ]);
  await chooser.setFiles(files);
}

/**
 * Keeps the page's matching commands from the device until `release` is called.
 * @param {Page} page
 * @param {(command: any) => unknown} matches
 */
export async function holdBack(page, matches) {
  let release = () => {};
  const released = new Promise((resolve) => {
    release = () => resolve(undefined);
  });
  await page.route("**/api/run", async (route) => {
    if (matches(route.request().postDataJSON())) await released;
    await route.fallback();
  });
  return release;
}

/**
 * Waits until `test` holds.
 * @param {() => unknown} test
 */
export async function until(test) {
  const end = Date.now() + PATIENCE_MS;
  while (!(await test())) {
    assert(Date.now() < end, `never came true: ${test}`);
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}

/**
 * Waits until something can be read: it is on the screen, and nothing lies over it. Playwright counts
 * what is covered as visible.
 * @param {import("playwright-core").Locator} locator
 */
export async function readable(locator) {
  await locator.waitFor();
  const isClear = (/** @type {Element} */ node) => {
    // What lets the pointer through still covers.
    const sheet = new CSSStyleSheet();
    sheet.replaceSync("* { pointer-events: auto !important }");
    document.adoptedStyleSheets = [sheet];
    const { left, top, width, height } = node.getClientRects()[0] ?? new DOMRect();
    const at = (/** @type {number} */ part) =>
      node.contains(document.elementFromPoint(left + width * part, top + height * part));
    const isOnTop = [0.2, 0.5, 0.8].every(at);
    document.adoptedStyleSheets = [];
    return isOnTop;
  };
  await until(() => locator.evaluate(isClear));
}

/**
 * Signs a change, and confirms that.
 * @param {Page} page
 * @param {Page | import("playwright-core").Locator} [within]
 */
export async function sign(page, within = page) {
  await press(within, "Sign");
  await press(page.getByRole("dialog"), "Sign");
}

/** @param {Page} page */
export function box(page) {
  return page.getByRole("textbox", { name: "Message" });
}

/**
 * Playwright keeps every tab visible.
 * @param {Page} page
 * @param {boolean} value
 */
export function setHidden(page, value) {
  return page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, value);
}

/**
 * Waits for the list of devices too, since the buttons below it move when it comes.
 * @param {Page} page
 */
export async function openDevices(page) {
  await page.getByRole("link", { name: "Devices" }).click();
  await page.getByLabel("Your devices").getByRole("listitem").first().waitFor();
}
