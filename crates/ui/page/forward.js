// Sending a copy of a message to another chat.

import { hasFailed, NOT_CONFIRMED, save } from "./api.js";
import { ask, field, folded, h, toast } from "./dom.js";
import { canWriteIn, closeWith, model, nameOf } from "./model.js";

/** @typedef {import("./types").Chat} Chat */

const MOST_NAMED = 3;

const IN_DOUBT = "forwards in doubt";
const DOUBT_MS = 24 * 60 * 60 * 1000;

/**
 * The key of each copy that may have been saved, so that another try makes no second.
 * @returns {{copy: string, key: string, until: number}[]}
 */
function inDoubt() {
  const all = JSON.parse(localStorage.getItem(IN_DOUBT) ?? "[]");
  return all.filter((/** @type {{until: number}} */ it) => Date.now() < it.until);
}

/**
 * @param {string} copy
 * @param {string} [key] Without it, the doubt has ended.
 */
function noteDoubt(copy, key) {
  const all = inDoubt().filter((it) => it.copy !== copy);
  if (key) all.push({ copy, key, until: Date.now() + DOUBT_MS });
  localStorage.setItem(IN_DOUBT, JSON.stringify(all));
}

/**
 * The browser stores this in the clear.
 * @param {unknown} value
 */
async function digest(value) {
  const bytes = new TextEncoder().encode(JSON.stringify(value));
  return String(new Uint32Array(await crypto.subtle.digest("SHA-256", bytes)));
}

/**
 * Anyone can give a group any title, even a person's name.
 * @param {Chat} chat
 * @param {boolean} hasNamesake
 */
function labelOf({ chat, group, title, members }, hasNamesake) {
  if (!group) return title;
  const others = members.filter((it) => it.name !== model.me.name).slice(0, MOST_NAMED);
  const which = [chat.slice(0, 8), ...others.map((it) => `@${it.name}`)].join(", ");
  return `Group of ${members.length}${hasNamesake ? ` (${which})` : ""}: ${title}`;
}

/** @param {import("./types").Message} message */
export function forward(message) {
  const chats = model.chats.filter((it) => !it.request && canWriteIn(nameOf(it)));
  const titles = chats.map((it) => it.group && folded(it.title));
  const options = chats.map((it) => {
    const hasNamesake = titles.indexOf(folded(it.title)) !== titles.lastIndexOf(folded(it.title));
    return h("option", { value: nameOf(it) }, labelOf(it, hasNamesake));
  });
  const to = h(
    "select",
    { required: true },
    h("option", { value: "" }, "Choose a chat"),
    ...options,
  );
  const send = async () => {
    const what = { message: { chat: message.chat, id: message.id }, to: to.value };
    const copy = await digest([what, message.text]);
    const earlier = inDoubt().find((it) => it.copy === copy);
    const key = earlier?.key ?? crypto.randomUUID();
    noteDoubt(copy, key);
    await save({ forward: { ...what, key } }).catch((error) => {
      if (!earlier && hasFailed(error)) {
        noteDoubt(copy);
        throw error;
      }
      throw new Error(`${NOT_CONFIRMED} Trying again makes no second copy.`);
    });
    noteDoubt(copy);
    toast("Forwarded.");
  };
  closeWith(message, ask("Forward this message", "Forward", send, field("To", to)));
}
