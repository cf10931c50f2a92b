// About one conversation: who is in it, whether they are who they say, and its export.

import { one, printed } from "./api.js";
import { button, dialog, download, h, notice } from "./dom.js";
import { chatNamed, loadChats, model } from "./model.js";

/** @param {string} [chat] Leave it out for all conversations. */
export function exportButtons(chat) {
  /** @type {(ending: string, accept: Parameters<typeof printed>[1]) => () => Promise<void>} */
  const as = (ending, accept) => async () => {
    const { text, isDone } = await printed({ export: { chat } }, accept);
    download(`lanternpost${isDone ? "" : "-incomplete"}.${ending}`, text);
    if (!isDone) notice("This export may lack messages, because the device could not catch up.");
  };
  return h(
    "div",
    "row",
    button("Export as text", as("txt", "text/plain")),
    button("Export as JSON", as("jsonl", "application/jsonl")),
  );
}

/**
 * Mute, pin and archive.
 * @param {string} name
 * @param {() => void} close
 */
export function flagButtons(name, close) {
  const { chat, muted, pinned, archived } = chatNamed(name) ?? {};
  const labels = [
    muted ? "Unmute" : "Mute",
    pinned ? "Unpin" : "Pin",
    archived ? "Unarchive" : "Archive",
  ];
  const set = (/** @type {string} */ label) =>
    one({ [label.toLowerCase()]: { chat } })
      .then(loadChats)
      .then(close);
  return chat && h("div", "row", ...labels.map((it) => button(`${it} chat`, () => set(it))));
}

/** @param {string} name */
export async function personDetails(name) {
  /** @type {import("./types").Person} */
  const person = await one({ safety: { name } });
  const { standing } = person;
  const advice =
    "Compare this safety number with the one on their device, in person or by voice. It never changes.";
  dialog(`@${person.name}`, (close) => {
    /** @type {(label: string, command: unknown, className?: string) => HTMLElement} */
    const choice = (label, command, className) =>
      button(label, () => one(command).then(close), className);
    const choices = h(
      "div",
      "row",
      (standing === "stranger" || standing === "contact") &&
        choice("The numbers match", { safety: { name, verify: true } }, "primary"),
      standing === "stranger" && choice("Add to contacts", { contact: { add: { name } } }),
      (standing === "contact" || standing === "verified") &&
        choice("Forget", { contact: { remove: { name } } }),
      standing === "blocked"
        ? choice("Unblock", { unblock: { name } })
        : choice("Block", { block: { name } }, "danger"),
    );
    return [
      h("code", "secret", person.safety_number),
      h("p", "", standing === "verified" ? "✓ You have verified this safety number." : advice),
      person.name !== model.me.name && choices,
      flagButtons(`@${person.name}`, close),
      chatNamed(`@${person.name}`) && exportButtons(`@${person.name}`),
    ];
  });
}
