// The web app as it is deployed: static files on an origin of their own, and fronts behind a balancer.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { connect, createServer as createBalancer } from "node:net";
import { basename, extname, join } from "node:path";
import { brotliDecompressSync } from "node:zlib";
import { chromium } from "playwright-core";
import { CHROMIUM, fillDialog, firstRun, PATIENCE_MS, press, Stage, say } from "./harness.js";
import { BYTES_FROM_TEXT, PushService } from "./push.js";

/** @typedef {import("playwright-core").Page} Page */
/** @typedef {import("node:net").Socket} Socket */

/** @type {Record<string, string>} */
const TYPES = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".json": "application/json",
  ".png": "image/png",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
};

/** @param {import("node:net").Server} server */
async function listen(server) {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return `http://127.0.0.1:${port}`;
}

/** @param {string | Buffer} contents */
export function hash(contents) {
  return createHash("sha256").update(contents).digest("base64");
}

/**
 * Replaces files of an export, and their hashes in its service worker.
 * @param {string} module
 * @param {string} files
 */
function swapIn(module, files) {
  const worker = join(files, "sw.js");
  for (const name of readdirSync(module).filter((it) => /^(core|qr)\.(js|wasm)/.test(it))) {
    const [path, built] = [join(files, basename(name, ".br")), readFileSync(join(module, name))];
    const [old, fresh] = [
      readFileSync(path),
      name.endsWith(".br") ? brotliDecompressSync(built) : built,
    ];
    writeFileSync(path, fresh);
    writeFileSync(worker, readFileSync(worker, "utf8").replace(hash(old), hash(fresh)));
  }
}

export class Site extends Stage {
  /** What an operator would send to a new user. */
  url = "";
  /** How long bytes take between a browser and a front, each way. */
  delayMs = 0;
  /** @type {"" | "answers" | "all"} What the line loses in silence, until it is next cut or mended. */
  swallows = "";
  /** The line begins to lose answers once a device sends this much at once, as it does for a key. */
  swallowsAfterBytes = Infinity;
  /** Whether the app is exported with the cluster's link. */
  namesCluster = true;
  push = new PushService();
  /** @type {(request: import("node:http").IncomingMessage) => unknown} Whether the host gives a file. It may wait. */
  hosts = () => true;
  /** @type {{child: import("node:child_process").ChildProcess, port: number}[]} The first takes all callers. */
  #fronts = [];
  #isCut = false;
  /** @type {import("node:net").Server | undefined} */
  #balancer;
  /** @type {string | undefined} */
  #module;
  #headers = {};
  /** @type {Set<Socket>} */
  #callers = new Set();
  /** @type {import("playwright-core").BrowserContext[]} */
  #profiles = [];

  /**
   * @override
   * @param {string[]} [args] For `dev`.
   * @param {string} [module] The folder of a module to use in place of the committed one.
   */
  async start(args = [], module = process.env.LANTERNPOST_MODULE) {
    await this.push.start();
    await super.start([...args, "--push-stub", this.push.address]);
    const [operator, files] = [join(this.folder, "dev", "operator"), join(this.folder, "site")];
    this.#module = module;
    const front = ["--json", "front", "--cluster", this.clusterFile, "--listen", "127.0.0.1:0"];
    for (const _ of ["first", "second"]) {
      const { child, line } = await this.launch([...front, "--key", join(operator, "front.key")]);
      this.#fronts.push({ child, port: Number(new URL(JSON.parse(line).url).port) });
    }
    const host = createServer(async (request, response) => {
      if (!(await this.hosts(request))) return void response.writeHead(503).end();
      const name = basename(new URL(request.url ?? "", this.url).pathname) || "index.html";
      const body = await readFile(join(files, name)).catch(() => undefined);
      const type = TYPES[extname(name)] ?? "application/octet-stream";
      response.writeHead(body ? 200 : 404, { ...this.#headers, "content-type": type }).end(body);
    });
    const terms = new URL(readFileSync(join(operator, "link.txt"), "utf8")).hash;
    this.url = `${await listen(host)}/${terms}`;
    await this.moveFront();
  }

  /**
   * Gives the fronts a new public address, closes any old one, and exports the app for it.
   * @param {boolean} [keepsHeaders] Whether the host goes on giving the last export's headers.
   */
  async moveFront(keepsHeaders = false) {
    const files = join(this.folder, "site");
    this.#balancer?.close();
    this.cutOff(false);
    this.#balancer = createBalancer({ noDelay: true }, (caller) => this.#pass(caller));
    this.url = `${this.url.split("&front=")[0]}&front=${await listen(this.#balancer)}`;
    this.run("operator", [
      "web",
      "export",
      files,
      ...(this.namesCluster ? ["--cluster", this.url] : []),
    ]);
    appendFileSync(join(files, "sw.js"), BYTES_FROM_TEXT);
    if (this.#module) this.useModule(this.#module);
    if (keepsHeaders) return;
    const listed = readFileSync(join(files, "_headers"), "utf8").matchAll(/^ +(.*?): (.*)$/gm);
    this.#headers = Object.fromEntries([...listed].map(([, name, value]) => [name, value]));
  }

  /** @override */
  async stop() {
    await Promise.all(this.#profiles.map((profile) => profile.close()));
    this.cutOff(true);
    await super.stop();
  }

  /** @param {string} folder Where `scripts/build-web.sh` has put a module. */
  useModule(folder) {
    swapIn(folder, join(this.folder, "site"));
  }

  /** @param {Socket} caller */
  #pass(caller) {
    if (this.#isCut) return caller.destroy();
    const front = connect({ port: this.#fronts[0]?.port ?? 0, host: "127.0.0.1", noDelay: true });
    // A cut must reach the front at once, since a command that follows it blocks this process.
    this.#callers.add(caller).add(front);
    /** @type {(from: Socket, to: Socket) => void} */
    const carry = (from, to) => {
      /** @param {() => unknown} act */
      const late = (act) => (this.delayMs ? setTimeout(act, this.delayMs) : act());
      const isLost = () =>
        this.swallows === "all" || (this.swallows === "answers" && from === front);
      from.on("data", (bytes) => {
        if (from === caller && bytes.length >= this.swallowsAfterBytes) this.swallows = "answers";
        if (!isLost()) late(() => to.write(bytes));
      });
      from.on("close", () => late(() => to.destroy())).on("error", () => {});
    };
    carry(caller, front);
    carry(front, caller);
  }

  /** Kills the front that carries every tunnel. The balancer then uses the other. */
  async killFront() {
    const { child } = this.#fronts.shift() ?? assert.fail("no front is left");
    child.kill("SIGKILL");
    await once(child, "exit");
  }

  /** @param {boolean} isCut Whether browsers are to reach no front. They still reach the files. */
  cutOff(isCut) {
    this.#isCut = isCut;
    this.swallows = "";
    this.swallowsAfterBytes = Infinity;
    for (const caller of this.#callers) caller.destroy();
    this.#callers.clear();
  }

  /**
   * Opens the link in a browser whose profile is on the disk.
   * @param {string} name The profile's.
   * @param {import("playwright-core").BrowserContextOptions} [options]
   */
  async browse(name, options = {}) {
    const settings = {
      executablePath: CHROMIUM,
      viewport: { width: 1100, height: 680 },
      ...options,
    };
    const launch = () => chromium.launchPersistentContext(this.profile(name), settings);
    const profile = await launch().catch(launch);
    this.#profiles.push(profile);
    profile.setDefaultTimeout(PATIENCE_MS);
    profile.on("weberror", (error) => this.faults.push(String(error.error().stack)));
    await this.push.standIn(profile, name);
    const page = await profile.newPage();
    await page.goto(this.url);
    return page;
  }

  /** @param {string} name */
  profile(name) {
    return join(this.folder, "profiles", name);
  }

  /**
   * Signs up in a new browser.
   * @param {string} name The account's, the device's and the profile's.
   * @param {import("playwright-core").BrowserContextOptions} [options]
   */
  async join(name, options) {
    const page = await this.browse(name, options);
    await firstRun(page, "Create an account", { "Your name": name, "device's name": name });
    await page.getByRole("button", { name: "I have saved them" }).waitFor();
    const shares = await page.locator(".shares code").allInnerTexts();
    await press(page, "I have saved them");
    await page.getByText("No chats yet.").waitFor();
    return { page, shares };
  }

  /**
   * A browser's account, in a chat with a native one.
   * @param {string} me
   * @param {string} other
   * @param {import("playwright-core").BrowserContextOptions} [options]
   */
  async pair(me, other, options) {
    this.signUp(other);
    const { page } = await this.join(me, options);
    await fillDialog(page, "New chat", { "Their name": other });
    await say(page, "hello");
    /** @param {string} text */
    const tell = (text) => this.run(other, ["send", `@${me}`, text]);
    /** @returns {string[]} */
    const saved = () =>
      this.run(other, ["history", `@${me}`])
        .trim()
        .split("\n")
        .flatMap((line) => JSON.parse(line).text ?? []);
    return { page, tell, saved };
  }
}

/**
 * Opens the same address in another tab of the same browser.
 * @param {Page} page
 */
export async function anotherTab(page) {
  const tab = await page.context().newPage();
  await tab.goto(page.url());
  return tab;
}

/** @param {Page} page */
export async function processesOf(page) {
  const browser = page.context().browser() ?? assert.fail("it has no browser");
  const session = await browser.newBrowserCDPSession();
  return (await session.send("SystemInfo.getProcessInfo")).processInfo;
}

/**
 * Kills a page's browser, with all its processes at once.
 * @param {Page} page
 */
export async function killBrowser(page) {
  const { id } = (await processesOf(page)).find((it) => it.type === "browser") ?? assert.fail();
  // Playwright makes each browser the leader of a process group.
  await Promise.all([page.context().waitForEvent("close"), process.kill(-id, "SIGKILL")]);
}
