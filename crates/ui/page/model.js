// What every part of the page knows, and how they move between panes.

import { all, one } from "./api.js";

/** @typedef {import("./types").Chat} Chat */

export const model = {
  me: /** @type {import("./types").Status} */ ({}),
  /** @type {Chat[]} */
  chats: [],
  /** @type {string[]} As `@name`. */
  blocked: [],
  /** @type {string[]} As `@name`. */
  contacts: [],
  /** @type {Map<string, import("./types").Profile>} By name. */
  profiles: new Map(),
  /** The name of the chat that is open, or an empty one. */
  open: "",
  /** Whether what the device missed while it was away may be yet to be drawn. */
  isCatchingUp: false,
  about: /** @type {import("./types").About} */ ({ command: "lanternpost ui" }),
};

/** Fires `chats` when the list of chats has been read, and `status` when that has. */
export const modelEvents = new EventTarget();

export async function loadStatus() {
  model.me = await one("status");
  modelEvents.dispatchEvent(new Event("status"));
  return model.me;
}

export async function loadChats() {
  /** @type {[Chat[], import("./types").Person[], import("./types").Profile[]]} */
  const [chats, people, profiles] = await Promise.all([
    all("chats"),
    all({ contact: "list" }),
    all({ profile: "list" }).catch(() => [...model.profiles.values()]),
  ]);
  model.profiles = new Map(profiles.map((it) => [it.name, it]));
  model.chats = chats;
  model.blocked = people.filter((it) => it.standing === "blocked").map((it) => `@${it.name}`);
  model.contacts = people.filter((it) => it.standing !== "blocked").map((it) => `@${it.name}`);
  modelEvents.dispatchEvent(new Event("chats"));
}

/**
 * Closes a dialog about a message once that is deleted, edited or hidden.
 * @param {Pick<import("./types").Message, "chat" | "seq" | "id" | "text">} message With no text, an edit changes nothing.
 * @param {HTMLDialogElement} dialog
 * @param {() => boolean} [mayClose]
 */
export function closeWith({ chat, seq, id, text }, dialog, mayClose = () => true) {
  const check = (/** @type {import("./types").Message[]} */ [now]) => {
    if (!mayClose()) return;
    if (now?.id !== id || now.event || (text !== undefined && now.text !== text)) dialog.close();
  };
  const read = () => all({ history: { chat, after: seq - 1, first: 1 } }).then(check, console.warn);
  modelEvents.addEventListener("chats", read);
  dialog.addEventListener("close", () => modelEvents.removeEventListener("chats", read));
  read();
}

/**
 * How commands name a conversation. Anyone can title a group, so a group goes by its id.
 * @param {Chat} chat
 */
export function nameOf(chat) {
  return chat.group ? chat.chat : chat.title;
}

/** @param {string} name */
export function chatNamed(name) {
  return model.chats.find((chat) => nameOf(chat) === name);
}

/** Whether this device can change nothing any more, because it is removed or its account is closed. */
export function isShutOut() {
  return model.me.removed || model.me.closed === true;
}

/** @param {string} name */
export function canWriteIn(name) {
  return !(isShutOut() || chatNamed(name)?.left || model.blocked.includes(name));
}

/** The device that has removed this one by itself. This one has three days to answer it. */
export function loneRemover() {
  const [first, second] = model.me.removed_by;
  return second || first === model.me.device || first === "recovery" ? undefined : first;
}

/** @type {Map<string, string>} What stands in an address for each person who has no chat yet. */
const aliases = new Map();

/**
 * A browser keeps addresses in the clear, so they name no one.
 * @param {string} name
 * @param {number} [seq] A message to go to.
 */
export function linkTo(name, seq) {
  let id = name.startsWith("@") ? (chatNamed(name)?.chat ?? aliases.get(name)) : name;
  if (id === undefined) {
    id = crypto.randomUUID();
    aliases.set(name, id);
  }
  return `#/chat/${id}${seq === undefined ? "" : `/${seq}`}`;
}

/**
 * The name of the chat that an address leads to.
 * @param {string} id
 */
export function nameAt(id) {
  const chat = model.chats.find((it) => it.chat === id);
  return chat ? nameOf(chat) : [...aliases].find(([, alias]) => alias === id)?.[0];
}

/** @param {string} typed */
export function names(typed) {
  return typed.split(/[\s,]+/).filter((name) => name !== "");
}
