// The device in this browser. One tab at a time runs its worker, and every tab sends that its commands.

import { compile, MODULE } from "./module.js";

/** @typedef {"previews" | "mentions" | ""} KeysFor What the service worker is left keys for. */
/**
 * @typedef {object} State What a worker tells all tabs.
 * @property {string} worker
 * @property {"starting" | "locked" | "lost" | "open" | "stopping" | "erased" | "failed"} phase
 * @property {Uint8Array} [key] What the passphrase has opened.
 * @property {string} [error]
 * @property {boolean} [hasFiles] Whether it could erase them.
 *
 * @typedef {{kind: "run", command: string, asText: boolean}
 *   | {kind: "file", order: string, bytes: Uint8Array}
 *   | {kind: "leave", commands: string}
 *   | {kind: "previews", purpose: KeysFor}
 *   | {kind: "unlock", passphrase: string}
 *   | {kind: "protect", present: string, passphrase?: string}
 *   | {kind: "erase"} | {kind: "cancel"} | {kind: "reconnect"}} Order
 * @typedef {{worker: string, tab: string, id: number, isRepeat: boolean, order: Order}} Request
 * @typedef {{id: number, isLast: boolean, text?: string, bytes?: Uint8Array<ArrayBuffer>, error?: string}} Reply
 * @typedef {{order: Order, sentTo?: string, take: (reply: Reply) => void}} Call
 */

/** A phone suspends a hidden tab with little warning, so its device stops this long after it is hidden. */
const REST_AFTER_MS = 2000;
const SILENT_OWNER_MS = 15_000;
const SILENT_OWNER =
  "Another tab has this device, and does not answer. Close it, and reload this one.";
const MAX_CRASHES = 3;
/** Crashes count as a series while each comes within this time of the worker's start. */
const STEADY_MS = 60_000;
const ENDED = "ended worker";
/** A slow backup could hold that note beside older files, but is not put back and opened so soon. */
const ENDED_COUNTS_MS = 60_000;

export class Tab {
  #name = `tab ${crypto.randomUUID()}`;
  #requests = new BroadcastChannel("device requests");
  #states = new BroadcastChannel("device states");
  #replies = new BroadcastChannel(this.#name);
  /** @type {Map<number, Call>} */
  #calls = new Map();
  #lastId = 0;
  /** @type {State | undefined} */
  #state;
  /** @type {Uint8Array | undefined} */
  #key;
  #isNamed = false;
  #isFrozen = false;
  #isResting = false;
  #crashes = 0;
  #silence = 0;
  /** @type {AbortController | undefined} Set while this tab has the lock, or waits for it. */
  #bid;
  /** @type {{id: bigint, worker: Worker, end: () => void} | undefined} */
  #owned;
  #script = workerScript();
  /** @type {Promise<WebAssembly.Module | Error> | undefined} It outlasts a worker, so the next starts sooner. */
  #module;
  /** Fires `state` when a worker has told its state. */
  #events = new EventTarget();

  constructor() {
    this.#states.onmessage = ({ data }) => this.#hear(data);
    this.#replies.onmessage = ({ data }) => this.#calls.get(data.id)?.take(data);
    navigator.locks.request(this.#name, () => {
      this.#isNamed = true;
      this.#greet();
      return new Promise(() => {});
    });
    addEventListener("online", () => this.tell({ kind: "reconnect" }));
    addEventListener("pagehide", () => this.#owned && noteEnd(this.#owned.id));
    this.#followLifecycle();
    this.#volunteer();
  }

  /**
   * Waits until the device is open, needs its passphrase, or has lost its key.
   * @returns {Promise<"open" | "locked" | "lost">}
   */
  async settled() {
    for (;;) {
      const { phase, error } = this.#state ?? {};
      if (phase === "failed") throw new Error(error);
      if (phase === "open" || phase === "locked" || phase === "lost") return phase;
      await this.changed();
    }
  }

  canErase() {
    return Boolean(this.#state?.hasFiles);
  }

  /** Whether the device is known to have no passphrase. Any tab may have set one. */
  isUnprotected() {
    return this.#state?.phase === "open" && !this.#state.key;
  }

  changed() {
    return new Promise((done) => this.#events.addEventListener("state", done, { once: true }));
  }

  /**
   * Has an order carried out, by as many workers as that takes.
   * @param {Order} order
   * @param {(text: string) => void} [onText]
   * @param {AbortSignal} [signal]
   * @returns {Promise<Reply["bytes"]>}
   */
  ask(order, onText, signal) {
    const id = ++this.#lastId;
    return new Promise((resolve, reject) => {
      const giveUp = (/** @type {unknown} */ why) => {
        if (this.#calls.delete(id)) this.#post(id, { kind: "cancel" });
        reject(why);
      };
      const take = (/** @type {Reply} */ { text, bytes, isLast, error }) => {
        if (isLast) this.#calls.delete(id);
        try {
          if (error !== undefined) throw new Error(error);
          if (text) onText?.(text);
          if (isLast) resolve(bytes);
        } catch (problem) {
          giveUp(problem);
        }
      };
      signal?.throwIfAborted();
      signal?.addEventListener("abort", () => giveUp(signal.reason));
      this.#calls.set(id, { order, take });
      this.#flush();
    });
  }

  /**
   * Sends an order that has no reply, if there is a worker.
   * @param {Order} order
   */
  tell(order) {
    this.#post(0, order);
  }

  /**
   * @param {number} id
   * @param {Order} order
   */
  #post(id, order, isRepeat = false) {
    this.#requests.postMessage({
      worker: this.#state?.worker,
      tab: this.#name,
      id,
      isRepeat,
      order,
    });
  }

  /** Gives the worker every call that it does not have yet, and can take. */
  #flush() {
    if (!this.#state || !this.#isNamed) return;
    const { worker, phase, error } = this.#state;
    for (const [id, call] of this.#calls) {
      const needsDevice = ["run", "file"].includes(call.order.kind);
      const isShut = phase === "locked" || phase === "lost";
      const isLastResort = phase === "failed" && call.order.kind === "erase" && this.canErase();
      const canTake = phase === "open" || (isShut && !needsDevice) || isLastResort;
      if (phase === "failed" && !canTake) call.take({ id, isLast: true, error });
      else if (canTake && call.sentTo !== worker) {
        this.#post(id, call.order, call.sentTo !== undefined);
        call.sentTo = worker;
      }
    }
  }

  /** Asks the worker for its state. A browser may suspend its tab without any event. */
  #greet() {
    this.#requests.postMessage("hello");
    clearTimeout(this.#silence);
    const giveUp = () => this.#owned || document.hidden || this.#fail(SILENT_OWNER);
    this.#silence = window.setTimeout(giveUp, SILENT_OWNER_MS);
  }

  /** @param {State} state */
  #hear(state) {
    clearTimeout(this.#silence);
    // What the page shows is no longer the device's, or is no longer this tab's to show.
    const hasRun = [...this.#calls.values()].some((it) => it.order.kind === "run" && it.sentTo);
    const isShut = state.phase === "lost" || (state.phase === "locked" && !state.key);
    if (state.phase === "erased" || (isShut && hasRun)) {
      this.#calls.clear();
      return location.reload();
    }
    this.#state = state;
    this.#key = state.key ?? this.#key;
    this.#flush();
    this.#events.dispatchEvent(new Event("state"));
  }

  /** @param {string} error */
  #fail(error) {
    this.#hear({ worker: "", phase: "failed", error });
  }

  /** A frozen tab would keep the lock and the files, and answer no one. So it lets go first. */
  #followLifecycle() {
    const freeze = (/** @type {boolean} */ isFrozen) => () => {
      this.#isFrozen = isFrozen;
      this.#volunteer();
    };
    document.addEventListener("freeze", freeze(true));
    document.addEventListener("resume", freeze(false));
    addEventListener("pageshow", freeze(false));
    let timer = 0;
    const rest = () => {
      this.#isResting = document.hidden && matchMedia("(pointer: coarse)").matches;
      this.#volunteer();
    };
    document.addEventListener("visibilitychange", () => {
      clearTimeout(timer);
      if (document.hidden) timer = window.setTimeout(rest, REST_AFTER_MS);
      else rest();
    });
  }

  /** Asks for the device's lock, or gives it up, as this tab's condition requires. */
  #volunteer() {
    if (this.#isFrozen || this.#isResting || this.#crashes === MAX_CRASHES) {
      this.#bid?.abort();
      // What no worker has yet may be as old as any repeat when one takes it.
      for (const call of this.#calls.values()) call.sentTo ??= "";
      const owned = this.#owned;
      if (this.#isFrozen) owned?.end();
      // The order to stop must not overtake the one to start.
      else this.#module?.then(() => owned?.worker.postMessage("stop"));
      return;
    }
    this.#greet();
    if (this.#bid) return;
    this.#bid = new AbortController();
    const { signal } = this.#bid;
    const again = () => {
      this.#bid = undefined;
      this.#volunteer();
    };
    navigator.locks
      .request("device", { signal }, () => signal.aborted || this.#own())
      .then(again, (error) => (signal.aborted ? again() : this.#fail(error.message)));
  }

  /** Runs a worker, until it has stopped or crashed. */
  #own() {
    return new Promise((release) => {
      const [worker, began] = [new Worker(this.#script, { type: "module" }), performance.now()];
      const [id = 0n] = crypto.getRandomValues(new BigUint64Array(1));
      const end = () => {
        worker.terminate();
        noteEnd(id);
        this.#owned = undefined;
        if (this.#state?.phase !== "failed") this.#state = undefined;
        release(undefined);
      };
      this.#owned = { id, worker, end };
      worker.onmessage = (/** @type {MessageEvent<State>} */ { data }) => {
        this.#key = data.key;
        end();
      };
      worker.onerror = ({ message }) => {
        worker.onerror = null;
        this.#crashes = performance.now() - began < STEADY_MS ? this.#crashes + 1 : 1;
        end();
        if (this.#crashes === MAX_CRASHES) this.#fail(message ?? "The app could not be started.");
      };
      this.#module ??= fetch(MODULE)
        .then(compile)
        .catch((error) => error);
      this.#module.then((module) =>
        worker.postMessage({ id, ended: justEnded(), key: this.#key, module }),
      );
    });
  }
}

/**
 * A worker that ends with its page gets no time to stop. Without this word, the next one could not
 * tell its files from a copy that was made while it ran.
 * @param {bigint} id
 */
function noteEnd(id) {
  localStorage.setItem(ENDED, `${id} ${Date.now()}`);
}

function justEnded() {
  const [id = "", at] = localStorage.getItem(ENDED)?.split(" ") ?? [];
  return Math.abs(Date.now() - Number(at)) < ENDED_COUNTS_MS && /^\d+$/.test(id)
    ? BigInt(id)
    : undefined;
}

/** The worker's address, in the form that the page's content policy asks for. */
function workerScript() {
  const createScriptURL = () => new URL("worker.js", import.meta.url).href;
  const policy = Reflect.get(window, "trustedTypes")?.createPolicy("worker", { createScriptURL });
  return /** @type {string} */ (policy?.createScriptURL("") ?? createScriptURL());
}
