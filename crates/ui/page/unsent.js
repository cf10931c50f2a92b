// Drafts, and messages that are not saved yet. The device keeps both, for every tab and every start.

import { all, leave, NoAnswer, stream, Unreachable } from "./api.js";
import { storage, storageEvents } from "./storage.js";

/** @typedef {import("./types").Draft} Draft */
/** @typedef {import("./types").Unsent} Unsent */

const RETRY_MS = 2000;
/** Tells the account's devices that a message is no read mark. The app has it as `PAGE_TAG`. */
const ID_TAG = "ffffff";

/** @type {Draft} */
export const NO_DRAFT = { text: "", reply_to: null, edit: null };

/** @type {Map<string, Draft>} */
export const drafts = new Map();
/** @type {Map<string, string>} By chat, what was typed as an edit of a message that is deleted. */
export const droppedEdits = new Map();
/** @type {Unsent[]} What the device keeps. */
let kept = [];
/** @type {Unsent[]} What this tab has yet to see it keep. */
let handing = [];
/** @type {Set<string>} The chats whose drafts the device has yet to be given. */
const changed = new Set();
let turn = Promise.resolve();
let retry = 0;
let isStoringStuck = false;

/** Fires `change` when drafts or unsent messages have changed. */
export const unsentEvents = new EventTarget();
const announce = () => unsentEvents.dispatchEvent(new Event("change"));
storageEvents.addEventListener("change", announce);

/**
 * A browser may reorder requests, so these go one at a time.
 * @param {() => Promise<unknown>} work
 */
function inTurn(work) {
  const ended = turn.then(work);
  turn = ended.then(
    () => {},
    () => {},
  );
  return ended;
}

/** @returns {Unsent[]} */
export function unsent() {
  // A device that can store nothing can't note that a message waits either.
  const stored = kept.map((it) =>
    it.status === "sending" && storage.failure
      ? { ...it, status: /** @type {const} */ ("waiting") }
      : it,
  );
  return [...stored, ...handing.filter((item) => !kept.some((it) => it.id === item.id))];
}

/** Whether a draft or an unsent message shows another message's text, which may change. */
export function quotesMessages() {
  return (
    [...drafts.values()].some((it) => it.edit || it.reply_to) ||
    kept.some((it) => it.edit || it.reply_to)
  );
}

export function loadUnsent() {
  return inTurn(async () => {
    /** @type {[Unsent[], (Draft & {chat: string, dropped_edit?: string | null})[]]} */
    const [items, listed] = await Promise.all([all("unsent"), all("drafts")]);
    const stored = new Map(listed.map(({ chat, ...draft }) => [chat, draft]));
    kept = items;
    for (const chat of new Set([...drafts.keys(), ...stored.keys()])) {
      // The device's draft is older if this tab has changed or sent it since.
      const isSent = handing.some((item) => item.chat === chat);
      if (isSent || changed.has(chat)) continue;
      const { dropped_edit, ...draft } = stored.get(chat) ?? { ...NO_DRAFT, dropped_edit: null };
      if (dropped_edit) droppedEdits.set(chat, dropped_edit);
      else droppedEdits.delete(chat);
      if (stored.has(chat)) drafts.set(chat, draft);
      else drafts.delete(chat);
    }
    announce();
  });
}

/** @param {string} chat */
function keepCommand(chat) {
  const { edit, is_edit_typed, ...rest } = drafts.get(chat) ?? NO_DRAFT;
  // A copy of the message's own text would outlast its deletion.
  const draft = { ...rest, edit: edit && [edit[0], is_edit_typed ? edit[1] : null] };
  return { keep_draft: { chat, draft } };
}

function storeDrafts() {
  return inTurn(async () => {
    /** @type {unknown[]} One that can't be stored holds up no other. */
    const failures = [];
    for (const chat of [...changed]) {
      const draft = drafts.get(chat);
      await all(keepCommand(chat)).then(
        () => drafts.get(chat) === draft && changed.delete(chat),
        (error) => failures.push(error),
      );
    }
    isStoringStuck = failures.length > 0;
    if (isStoringStuck) throw failures[0];
  });
}

function tryAgainSoon() {
  clearTimeout(retry);
  retry = window.setTimeout(handOver, RETRY_MS);
}

/**
 * @param {string} chat
 * @param {Draft} draft
 */
export function keepDraft(chat, draft) {
  drafts.set(chat, draft);
  droppedEdits.delete(chat);
  changed.add(chat);
  storeDrafts().catch(tryAgainSoon);
}

addEventListener("pagehide", () => {
  for (const chat of new Set([...changed, ...handing.map((item) => item.chat)])) {
    // One request keeps their order. The draft is last, since taking a message drops it.
    const queued = handing.filter((item) => item.chat === chat).map((queue) => ({ queue }));
    leave([...queued, keepCommand(chat)]);
  }
});

// That last request can fail, so the browser asks before it leaves a text that only this tab has.
addEventListener("beforeunload", (event) => {
  if (handing.length > 0 || (isStoringStuck && changed.size > 0)) event.preventDefault();
});

/** The time, the page's tag, then random bits. Rising ids are the cheapest for recipients to index. */
export function newId() {
  const random = [...crypto.getRandomValues(new Uint8Array(7))];
  const digits = random.map((byte) => byte.toString(16).padStart(2, "0"));
  return Date.now().toString(16).padStart(12, "0") + ID_TAG + digits.join("");
}

/**
 * Sends what is in a chat's box: its edit, or else its draft.
 * @param {string} chat
 */
export function sendDraft(chat) {
  const { edit, ...rest } = drafts.get(chat) ?? NO_DRAFT;
  const draft = { ...rest, edit: null };
  const what = edit ? { text: edit[1], reply_to: null, edit: edit[0] } : draft;
  handing.push({ id: newId(), chat, ...what, status: "sending", reason: null });
  if (edit) drafts.set(chat, draft);
  else drafts.delete(chat);
  changed.delete(chat);
  announce();
  handOver();
}

/** Gives the device whatever it has not taken yet. That is safe to repeat. */
async function handOver() {
  await inTurn(async () => {
    /** @type {Map<string, unknown>} The chats whose next message could not be given. */
    const stuck = new Map();
    for (const item of [...handing]) {
      try {
        if (stuck.has(item.chat)) throw stuck.get(item.chat);
        await all({ queue: item });
        handing = handing.filter((other) => other !== item);
        kept = [...kept.filter((it) => it.id !== item.id), { ...item, status: "sending" }];
        // The device has dropped the chat's draft, which may have been a newer one.
        if (drafts.has(item.chat)) changed.add(item.chat);
      } catch (error) {
        stuck.set(item.chat, error);
        Object.assign(item, { status: "unkept", reason: /** @type {Error} */ (error).message });
      }
    }
    announce();
  });
  if (handing.length > 0) tryAgainSoon();
  await storeDrafts().catch(tryAgainSoon);
}

/**
 * Whether the device still keeps a message, or has saved it.
 * @param {Unsent} item
 */
async function isOnDevice({ id, chat }) {
  let isFound = false;
  const look = (/** @type {{id?: string}} */ line) => {
    isFound ||= line.id === id;
  };
  await stream("unsent", look);
  // A chat may not exist before its first message.
  await stream({ history: { chat } }, look).catch((error) => {
    if (error instanceof NoAnswer || error instanceof Unreachable) throw error;
  });
  return isFound;
}

/**
 * Fails if the message may have been saved, unless the user has been shown that.
 * @param {Unsent} item
 */
export async function discard(item) {
  const { id } = item;
  const command = { discard: { id, unless_in_doubt: item.status !== "unconfirmed" } };
  const isKept = await inTurn(async () => {
    const isKept = !handing.some((it) => it.id === id) || kept.some((it) => it.id === id);
    // A hand-over that failed may have reached the device all the same.
    if (!isKept) {
      await all(command).catch(async (error) => {
        const isSilent = error instanceof NoAnswer || error instanceof Unreachable;
        if (isSilent || (await isOnDevice(item))) throw error;
      });
    }
    handing = handing.filter((it) => it.id !== id);
    return isKept;
  });
  if (isKept) await all(command);
  await loadUnsent();
}

/**
 * Moves an unsent message into its chat's draft. The device keeps the one until it has the other.
 * @param {Unsent} item
 * @param {() => void} putInDraft
 */
export async function takeBack(item, putInDraft) {
  if (handing.some((it) => it.id === item.id)) return discard(item).then(putInDraft);
  await all({ withdraw: { id: item.id } });
  putInDraft();
  await storeDrafts();
  await discard(item);
}
