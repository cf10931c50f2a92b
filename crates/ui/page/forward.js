// Sending a copy of a message to another chat.

import { save } from "./api.js";
import { ask, field, h, toast } from "./dom.js";
import { canWriteIn, model, nameOf } from "./model.js";

/** @param {import("./types").Message} message */
export function forward({ chat, id }) {
  const chats = model.chats.filter((it) => !it.request && canWriteIn(nameOf(it)));
  // Anyone can give a group a person's name as its title.
  const options = chats.map((it) =>
    h("option", { value: nameOf(it) }, it.group && `Group of ${it.members.length}: `, it.title),
  );
  const to = h(
    "select",
    { required: true },
    h("option", { value: "" }, "Choose a chat"),
    ...options,
  );
  const send = async () => {
    await save({ forward: { message: { chat, id }, to: to.value } });
    toast("Forwarded.");
  };
  ask("Forward this message", "Forward", send, field("To", to));
}
