// Sending a copy of a message to another chat.

import { all, hasFailed, NOT_CONFIRMED, one, save } from "./api.js";
import { KEEP_LOCATION } from "./attach.js";
import { ask, field, folded, h, toast } from "./dom.js";
import { canWriteIn, chatNamed, closeWith, model, nameOf } from "./model.js";

/** @typedef {import("./types").Chat} Chat */

const MOST_NAMED = 3;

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
  const unwritten = model.contacts.filter((name) => !chatNamed(name));
  options.push(...unwritten.map((value) => h("option", { value }, value)));
  const keeps = h("input", { type: "checkbox" });
  const location = h("label", "location", keeps, KEEP_LOCATION);
  // Its sender's word for its type only decides what is offered. The device goes by its contents.
  location.hidden = !/^(image|video)\//.test(message.file?.type ?? "");
  const to = h(
    "select",
    { required: true },
    h("option", { value: "" }, "Choose a chat"),
    ...options,
  );
  const send = async () => {
    const what = {
      message: { chat: message.chat, id: message.id },
      to: to.value,
      keep_location: keeps.checked,
    };
    const [copy, fresh] = [JSON.stringify([what, message.text]), crypto.randomUUID()];
    const { key } = await one({ forward_key: { copy, key: fresh } });
    const forget = () => all({ forward_key: { copy } }).catch(console.warn);
    await save({ forward: { ...what, key } }).catch(async (error) => {
      if (key === fresh && hasFailed(error)) {
        location.hidden = !message.file;
        await forget();
        throw error;
      }
      throw new Error(`${NOT_CONFIRMED} Trying again makes no second copy.`);
    });
    await forget();
    toast("Forwarded.");
  };
  closeWith(message, ask("Forward this message", "Forward", send, field("To", to), location));
}
