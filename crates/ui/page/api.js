// The page's only way to the device: one command out, a stream of lines back. The device is in
// this browser, or in the `lanternpost ui` that serves the page.

import { Tab } from "./tabs.js";

export const inBrowser = globalThis.document?.documentElement.dataset.device === "browser";

/** @type {Tab | undefined} */
let tab;

/** This tab's share in the browser's device. */
export function browser() {
  tab ??= new Tab();
  return tab;
}

const TOKEN = /^#([0-9a-f]{48})$/;

/** Moves the link's token out of the address bar. True if there was one. */
export function takeToken() {
  const token = TOKEN.exec(location.hash)?.[1];
  if (token === undefined) return false;
  localStorage.setItem("token", token);
  history.replaceState(null, "", "#/");
  return true;
}

/** The device cannot be reached at all. */
export class Unreachable extends Error {}

/** The cluster, or the process that runs the device, did not answer in time. */
export class NoAnswer extends Error {}

/** The device found fault with the command, or could not run it. */
export class Failed extends Error {}

/** The cluster did not answer, and is known to have changed nothing. */
class Unreached extends NoAnswer {}

/** The device's storage failed, perhaps for another command's write. */
export class DiskFailed extends Failed {}

/** @type {Record<number | string, typeof Error | typeof Failed>} By cause, or else by exit code. */
const ERRORS = { unreached: Unreached, disk: DiskFailed, 1: Failed, 3: Failed, 4: NoAnswer };

/**
 * Whether an action is over. After any other error, it may still take effect.
 * @param {unknown} problem
 */
export function hasFailed(problem) {
  return problem instanceof Failed || problem instanceof Unreached;
}

/**
 * How many commands of each kind all tabs may have under way. In an outage each holds a connection
 * until it times out. A browser opens six, `follow` has one, and the device's own answers need one.
 */
const LANES = { proposals: 1, save: 2 };

/**
 * Runs `work` once a lane of its kind is free.
 * @template T
 * @param {keyof typeof LANES} kind
 * @param {() => Promise<T>} work
 * @returns {Promise<T>}
 */
export function inLane(kind, work) {
  if (inBrowser) return work();
  const waiting = new AbortController();
  const { signal } = waiting;
  return new Promise((resolve, reject) => {
    const enter = async () => {
      if (signal.aborted) return;
      waiting.abort();
      await work().then(resolve, reject);
    };
    for (let lane = 0; lane < LANES[kind]; lane++) {
      navigator.locks
        .request(`${kind} ${lane}`, { signal }, enter)
        .catch((error) => signal.aborted || reject(error));
    }
  });
}

/**
 * @param {string} path
 * @param {RequestInit} [init]
 */
async function request(path, init = {}) {
  const headers = { ...init.headers, authorization: `Bearer ${localStorage.getItem("token")}` };
  const response = await fetch(path, { ...init, headers }).catch(() => {
    throw new Unreachable("Lanternpost has stopped.");
  });
  if (response.status === 403) throw new Unreachable(await response.text());
  if (!response.ok) throw new Error(await response.text());
  return response;
}

/**
 * How the page was started.
 * @returns {Promise<import("./types").About>}
 */
export async function about() {
  if (!inBrowser) return (await request("/api/about")).json();
  const label = matchMedia("(pointer: coarse)").matches ? "phone" : "browser";
  return { cluster: null, command: "", protect: "", label };
}

/**
 * Hands over a closing tab's last commands, which are run in order.
 * @param {unknown[]} commands
 */
export function leave(commands) {
  const body = JSON.stringify(commands);
  if (inBrowser) browser().tell({ kind: "leave", commands: body });
  else request("/api/leave", { method: "POST", body, keepalive: true }).catch(() => {});
}

/**
 * Runs a command, and hands over its output as it comes. The last line says how it ended.
 * @param {unknown} command
 * @param {"text/plain" | "application/jsonl"} accept
 * @param {(text: string) => void} onText
 * @param {AbortSignal} [signal]
 */
async function run(command, accept, onText, signal) {
  const body = JSON.stringify(command);
  if (inBrowser) {
    const asText = accept === "text/plain";
    await browser().ask({ kind: "run", command: body, asText }, onText, signal);
    return;
  }
  const response = await request("/api/run", { method: "POST", body, headers: { accept }, signal });
  const output = response.body ?? new Blob().stream();
  const reader = output.pipeThrough(new TextDecoderStream()).getReader();
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    onText(chunk.value);
  }
}

/**
 * Gives the device bytes of a file, or gets some.
 * @param {unknown} what A `FileOrder`.
 * @param {Blob} [given]
 */
export async function exchange(what, given = new Blob()) {
  const order = JSON.stringify(what);
  try {
    if (inBrowser) {
      const bytes = new Uint8Array(await given.arrayBuffer());
      return new Blob([(await browser().ask({ kind: "file", order, bytes })) ?? ""]);
    }
    const response = await request("/api/file", {
      method: "POST",
      body: given,
      headers: { order },
    });
    return await response.blob();
  } catch (problem) {
    // A request does not say that it failed because the user's file could not be read.
    await given.slice(0, 1).arrayBuffer();
    throw new Failed(usable(/** @type {Error} */ (problem).message));
  }
}

const RELOCATING = /\. [^.]*`device use-cluster`.*/;

/** An option or a command in brackets, which says how to do something on the command line. */
const HOW_TO = / \((--[a-z-]+|`[^`]*`)\)/g;

/**
 * The device's words, without those for the command line. A browser finds its cluster by its app.
 * @param {string} words
 */
export function usable(words) {
  return (inBrowser ? words.replace(RELOCATING, "") : words).replace(HOW_TO, "");
}

/**
 * Runs a command, and hands over each line as it comes. Throws the command's error.
 * @template T
 * @param {unknown} command
 * @param {(line: T) => void} onLine
 * @param {AbortSignal} [signal]
 */
export function stream(command, onLine, signal) {
  let rest = "";
  const onText = (/** @type {string} */ chunk) => {
    const lines = (rest + chunk).split("\n");
    rest = lines.pop() ?? "";
    for (const line of lines.map((text) => JSON.parse(text))) {
      if (line.error) throw new (ERRORS[line.cause ?? line.exit] ?? Error)(usable(line.error));
      if (!("exit" in line)) onLine(line);
    }
  };
  return run(command, "application/jsonl", onText, signal);
}

/** Events that only say how far a command has come, and so are never its answer. */
const PROGRESS = ["progress", "transfer"];

/**
 * All of a command's answers. The device's warnings reach the page through `follow` instead.
 * @template T
 * @param {unknown} command
 * @param {string[]} [said] Gets the warnings, for a command that has some of its own.
 * @returns {Promise<T[]>}
 */
export async function all(command, said) {
  /** @type {T[]} */
  const lines = [];
  await stream(command, (/** @type {T & {event?: string, message: string}} */ line) => {
    if (line.event === "warning") said?.push(line.message);
    else if (!PROGRESS.includes(line.event ?? "")) lines.push(line);
  });
  return lines;
}

/**
 * Runs a command, and returns its warnings.
 * @param {unknown} command
 */
export async function warnings(command) {
  /** @type {string[]} */
  const found = [];
  await all(command, found);
  return found;
}

/**
 * The line of a command that prints one. Throws if that says that something was not saved.
 * @template T
 * @param {unknown} command
 * @param {string[]} [said] As for `all`.
 * @returns {Promise<T>}
 */
export async function one(command, said) {
  /** @type {T[]} */
  const [line] = await all(command, said);
  if (line === undefined) throw new Error("The device gave no answer.");
  checkSaved(/** @type {{}} */ (line));
  return line;
}

export const NOT_CONFIRMED = "Not confirmed yet. It may still arrive.";

/** @param {Partial<import("./types").Sent>} line */
function checkSaved({ status, reason }) {
  if (status === "refused") throw new Failed(usable(reason ?? ""));
  if (status === "unconfirmed") throw new Error(reason ?? NOT_CONFIRMED);
}

/** @returns {Promise<import("./types").Proposal[]>} */
export function listProposals() {
  return inLane("proposals", () => all({ proposal: "list" }));
}

export const NOT_BACKED_UP = "The cluster’s backup has stopped, so a restore could undo this.";

/**
 * Runs a command that sends something, and throws unless it was saved. Returns its warnings.
 * @param {unknown} command
 */
export async function save(command) {
  /** @type {string[]} */
  const said = [];
  /** @type {Partial<import("./types").Sent>[]} */
  const lines = await inLane("save", () => all(command, said));
  checkSaved(lines.find((line) => line.status) ?? { status: "unconfirmed" });
  return said;
}

/** @type {Map<string, Promise<unknown>>} The last reaction to each message, until it ends. */
const reacting = new Map();

/**
 * The last reaction wins, and requests may overtake each other, so those to one message go one at
 * a time.
 * @param {{chat: string, id: string}} to
 * @param {string} emoji
 */
export function sendReaction(to, emoji) {
  const send = () => save({ react: { to, emoji } });
  const ended = (reacting.get(to.id)?.then(send, send) ?? send()).finally(() => {
    if (reacting.get(to.id) === ended) reacting.delete(to.id);
  });
  reacting.set(to.id, ended);
  return ended;
}

/**
 * A command's output, as the command line would print it, and whether the command succeeded.
 * @param {unknown} command
 * @param {"text/plain" | "application/jsonl"} accept
 */
export async function printed(command, accept) {
  let text = "";
  await run(command, accept, (chunk) => {
    text += chunk;
  });
  const end = text.lastIndexOf("\n", text.length - 2) + 1;
  const { exit, error } = JSON.parse(text.slice(end));
  if (error) throw new Error(error);
  return { text: text.slice(0, end), isDone: exit === 0 };
}
