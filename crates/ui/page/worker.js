// Runs the device for every tab of this origin. Only the tab with the device's lock starts it.

import load, { Store } from "./core.js";
import { deleteRecords } from "./keystore.js";
import { mendPool, removePool } from "./pool.js";
import { erasePreviewKeys, writePreviewKeys } from "./previews.js";
import { abandonedFiles, removeAllPieces } from "./spool.js";

/** @typedef {import("./tabs.js").Request} Request */
/** @typedef {import("./tabs.js").State} State */
/** @typedef {import("./core.js").Running} Running */
/** @typedef {{id: bigint, ended?: bigint, key?: Uint8Array, module: WebAssembly.Module | Error}} Start */

const NO_ROOM = "This browser holds no device, and could not store a new one. Free some space.";
const INTERRUPTED = "The device was interrupted, so this may or may not have been done.";

const requests = new BroadcastChannel("device requests");
const states = new BroadcastChannel("device states");

/** @type {State} */
let state = { worker: crypto.randomUUID(), phase: "starting" };
/** @type {Store | undefined} */
let store;
/** @type {import("./core.js").Device | undefined} */
let device;
/** @type {Map<string, {replies: BroadcastChannel, running: Map<number, Running>}>} */
const tabs = new Map();

/** @param {Partial<State>} change */
function announce(change) {
  state = { ...state, ...change };
  states.postMessage(state);
}

/** @param {Start} order */
async function start({ id, ended, key, module }) {
  await navigator.storage.getDirectory().catch(() => {
    throw new Error("This window gives the app no storage. If it is a private one, use another.");
  });
  if (module instanceof Error) throw module;
  await load({ module_or_path: module });
  announce({ hasFiles: true });
  await mendPool();
  store = await Store.mount();
  const isNew = store.is_empty();
  try {
    if (!(await store.find_key())) return announce({ phase: "lost" });
    device = await store.start(undefined, id, ended);
    // A tab can still hold the key of a passphrase that has been removed.
    if (device) key = undefined;
    else device = await store.start(key, id, ended);
  } catch (error) {
    if (!isNew) throw error;
    await store.erase();
    announce({ hasFiles: false });
    throw new Error(`${NO_ROOM} (${/** @type {Error} */ (error).message})`);
  }
  announce(device ? { phase: "open", key } : { phase: "locked" });
  forgetAbandonedFiles().catch(console.warn);
}

/** A tab that ends while it hands a file over leaves pieces behind. */
async function forgetAbandonedFiles() {
  for (const id of await abandonedFiles()) {
    await device?.exchange(JSON.stringify({ forget: { id } }), new Uint8Array());
  }
}

/**
 * Stops the device, does `work` on its files, and has the owning tab end this worker.
 * @param {() => Promise<unknown>} [work]
 */
async function finish(work) {
  if (state.phase === "stopping") return;
  announce({ phase: "stopping" });
  await device?.stop();
  await work?.();
  postMessage(state);
}

/** What the file has the device's latest keys for, once the work on it has ended. */
let previews = Promise.resolve("");

/** @param {import("./tabs.js").KeysFor} purpose */
function keepPreviewKeys(purpose) {
  const keep = async (/** @type {string} */ last) => {
    const keys = purpose === "previews" ? "preview_keys" : "mention_keys";
    // Previews must end even if no new keys can be had.
    if (!purpose || (last === "previews" && purpose !== last)) await erasePreviewKeys();
    const sealed = purpose && state.phase === "open" && (await device?.[keys](last === purpose));
    if (sealed) await writePreviewKeys(sealed);
    return purpose;
  };
  previews = previews.then(keep, () => keep(""));
  return previews;
}

/** @param {string} name */
function tabNamed(name) {
  const known = tabs.get(name);
  if (known) return known;
  const tab = { replies: new BroadcastChannel(name), running: new Map() };
  tabs.set(name, tab);
  // A tab holds the lock of its name for as long as it lives.
  navigator.locks.request(name, () => {
    for (const running of tab.running.values()) running.free();
    tab.running.clear();
    tab.replies.close();
    tabs.delete(name);
    forgetAbandonedFiles().catch(console.warn);
  });
  return tab;
}

/** @param {Request} request */
function serve({ tab, id, isRepeat, order }) {
  const { replies, running } = tabNamed(tab);
  const forget = () => {
    running.get(id)?.free();
    running.delete(id);
  };
  /** @param {() => Promise<unknown>} work */
  const answer = (work) =>
    work().then(
      () => replies.postMessage({ id, isLast: true }),
      (error) => replies.postMessage({ id, isLast: true, error: error.message }),
    );
  if (order.kind === "cancel") forget();
  else if (order.kind === "reconnect") device?.reconnect();
  else if (order.kind === "leave") device?.leave(order.commands);
  else if (order.kind === "previews") answer(() => keepPreviewKeys(order.purpose));
  else if (order.kind === "run") {
    const started = device?.run(order.command, order.asText, isRepeat, (text, isLast) => {
      replies.postMessage({ id, text, isLast });
      if (isLast) forget();
    });
    if (started) running.set(id, started);
  } else if (order.kind === "file") {
    const reply = (/** @type {object} */ end) =>
      tabs.has(tab) && replies.postMessage({ id, isLast: true, ...end });
    device?.exchange(order.order, order.bytes).then(
      (bytes) => bytes && reply({ bytes }),
      (error) => reply({ error: error.message }),
    );
  } else if (order.kind === "unlock") {
    // The next worker opens the device, without the memory that the passphrase took.
    const unlock = async () => announce({ key: store?.unlock(order.passphrase) });
    answer(() => (device ? Promise.resolve() : unlock().then(() => void finish())));
  } else if (isRepeat) {
    // Another tab may have set another passphrase since, or begun another device.
    answer(() => Promise.reject(new Error(INTERRUPTED)));
  } else if (order.kind === "protect") {
    try {
      if (state.key) store?.unlock(order.present);
    } catch (error) {
      return answer(() => Promise.reject(error));
    }
    const protect = async () =>
      announce({ key: await store?.protect(state.key, order.passphrase) });
    finish(() => answer(() => keepPreviewKeys("").then(protect)));
  } else {
    const erase = async () => {
      await (store?.erase() ?? deleteRecords().then(removePool));
      await removeAllPieces();
      announce({ phase: "erased" });
    };
    finish(() => answer(() => keepPreviewKeys("").then(erase)));
  }
}

/** @param {MessageEvent<Request | "hello">} event */
requests.onmessage = ({ data }) => {
  if (data === "hello") announce({});
  else if (data.worker === state.worker) serve(data);
};

/** @type {Promise<void> | undefined} */
let starting;
/** @param {MessageEvent<Start | "stop">} event From the owning tab. */
self.onmessage = ({ data }) => {
  if (data === "stop") starting?.then(() => finish());
  else starting = start(data).catch(({ message }) => announce({ phase: "failed", error: message }));
};

// After a panic the module is unusable. As an error of the worker, it makes the tab start another.
self.onunhandledrejection = ({ reason }) => reportError(reason);
announce({});
