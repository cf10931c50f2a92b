// What every part of the page knows, and how they move between panes.

import { all, one } from "./api.js";

/** @typedef {import("./types").Chat} Chat */

export const model = {
  me: /** @type {import("./types").Status} */ ({}),
  /** @type {Chat[]} */
  chats: [],
  /** @type {string[]} As `@name`. */
  blocked: [],
  about: /** @type {import("./types").About} */ ({ command: "lanternpost ui" }),
};

export async function loadStatus() {
  model.me = await one("status");
  return model.me;
}

export async function loadChats() {
  /** @type {[Chat[], import("./types").Person[]]} */
  const [chats, people] = await Promise.all([all("chats"), all({ contact: "list" })]);
  model.chats = chats;
  model.blocked = people.filter((it) => it.standing === "blocked").map((it) => `@${it.name}`);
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

/** @param {string} name */
export function canWriteIn(name) {
  return !(model.me.removed || chatNamed(name)?.left || model.blocked.includes(name));
}

/**
 * @param {string} name
 * @param {number} [seq] A message to go to.
 */
export function linkTo(name, seq) {
  return `#/chat/${encodeURIComponent(name)}${seq === undefined ? "" : `/${seq}`}`;
}

/** @param {string} typed */
export function names(typed) {
  return typed.split(/[\s,]+/).filter((name) => name !== "");
}
