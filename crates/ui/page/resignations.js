// A notice for each leaving or stepping down that the device will finish after its wait.

import { one, usable } from "./api.js";
import { button, coalesce, h, notice } from "./dom.js";
import { loadChats, model, modelEvents } from "./model.js";

/** @type {Map<string, {leaves: boolean, node: HTMLElement}>} By chat. One that is dismissed stays here. */
const told = new Map();

/** @param {string} chat */
function forget(chat) {
  told.get(chat)?.node.remove();
  told.delete(chat);
}

function drawResignations() {
  const waiting = model.chats.flatMap(({ title, resigning }) =>
    resigning ? [{ title, ...resigning }] : [],
  );
  for (const [chat, { leaves }] of told) {
    if (!waiting.some((it) => it.chat === chat && it.leaves === leaves)) forget(chat);
  }
  for (const { chat, title, leaves, advice } of waiting.filter((it) => !told.has(it.chat))) {
    const stay = () => one({ group: { stay: { chat } } }).then(loadChats);
    const words = `: ${usable(advice)} `;
    const node = notice(h("bdi", "", title), words, button("Call it off", stay), " ");
    node.classList.add("wordy");
    told.set(chat, { leaves, node });
  }
}
modelEvents.addEventListener("chats", drawResignations);

/**
 * For a user who has asked again, perhaps after dismissing the notice.
 * @param {string} chat
 */
export function tellAgain(chat) {
  forget(chat);
  return loadChats();
}

/** A command or another tab can change them without any news of a chat. */
export const checkResignations = coalesce(async () => {
  /** @type {import("./types").Status} */
  const { resigning = [] } = await one("status");
  const isTold = resigning.every(({ chat, leaves }) => told.get(chat)?.leaves === leaves);
  if (!isTold || resigning.length !== told.size) await loadChats();
});
