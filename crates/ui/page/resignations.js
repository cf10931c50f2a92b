// A notice for each leaving or stepping down that waits, whichever of the account's devices asked.

import { deviceLabels, deviceName } from "./acts.js";
import { all, one } from "./api.js";
import { button, coalesce, dialog, fill, h, notice } from "./dom.js";
import { loadChats, model, modelEvents } from "./model.js";
import { useShares } from "./shares.js";

/** @typedef {import("./types").Resigning} Resigning */

/** The cluster tells no device of a request, so an admin's page asks this often while it is in sight. */
const CHECK_MS = 20_000;
const HOUR_MS = 3_600_000;
const SOONER = [
  "One device can't give up an admin's post at once, since it might be a thief's.",
  "To finish now, do the same on another of your devices, if both were linked over three days ago.",
  "Or use your recovery shares, which removes all your other devices, and then do it again here.",
];

/** @type {Map<string, {id: string, node: HTMLElement, words: HTMLElement}>} By chat. One that is dismissed stays here. */
const told = new Map();

/** @param {Resigning} request */
const idOf = ({ device, finishes_here, leaves }) => `${device} ${finishes_here} ${leaves}`;

/** @param {string} chat */
function forget(chat) {
  told.get(chat)?.node.remove();
  told.delete(chat);
}

function showSooner() {
  dialog("Finish sooner", (close) => {
    const withShares = () => {
      close();
      useShares(async (command) => void (await all(command)));
    };
    return [...SOONER.map((it) => h("p", "", it)), button("Use my shares", withShares)];
  });
}

/** @type {(request: Resigning, labels: Map<string, string>) => string} */
function inWords({ device, finishes_here, leaves, wait_ms }, labels) {
  const hours = Math.ceil(wait_ms / HOUR_MS);
  const when = hours > 1 ? `in ${hours} hours` : "within the hour";
  if (finishes_here) {
    return `You are still ${leaves ? "in the group" : "an admin"}. This device ends that ${when}.`;
  }
  const isOwn = device === model.me.device;
  const asker = isOwn ? "This device" : `Your device ${deviceName(device, labels)}`;
  const asked = `${asker} has asked to ${leaves ? "leave" : "step down"}, which it can do ${when}.`;
  return isOwn ? asked : `${asked} If that wasn't you, remove it.`;
}

const drawResignations = coalesce(async () => {
  const hasOthers = model.chats.some((it) => it.resigning?.finishes_here === false);
  const labels = hasOthers ? await deviceLabels() : new Map();
  const waiting = model.chats.flatMap(({ title, resigning }) =>
    resigning ? [{ title, ...resigning }] : [],
  );
  for (const [chat, { id }] of told) {
    if (!waiting.some((it) => it.chat === chat && idOf(it) === id)) forget(chat);
  }
  for (const request of waiting) {
    const { chat, title, finishes_here } = request;
    const words = told.get(chat)?.words ?? h("span", "");
    const text = `: ${inWords(request, labels)} `;
    if (words.textContent !== title + text) fill(words, h("bdi", "", title), text);
    if (told.has(chat)) continue;
    const stay = () => one({ group: { stay: { chat } } }).finally(checkResignations);
    const sooner = finishes_here && button("Finish sooner", showSooner);
    const node = notice(words, button("Call it off", stay), " ", sooner, " ");
    node.classList.add("wordy");
    told.set(chat, { id: idOf(request), node, words });
  }
});
modelEvents.addEventListener("chats", () => {
  drawResignations();
  // A change to the group's members may have ended one.
  if (told.size > 0) checkResignations();
});

/**
 * For a user who has asked again, perhaps after dismissing the notice.
 * @param {string} chat
 */
export function tellAgain(chat) {
  forget(chat);
  return loadChats();
}

/** Another device, tab or command can change them without any news of a chat. */
export const checkResignations = coalesce(async () => {
  /** @type {import("./types").Status} */
  const { resigning = [] } = await one("status");
  const shown = new Map(
    model.chats.flatMap((it) => (it.resigning ? [[it.chat, it.resigning]] : [])),
  );
  const isShown = (/** @type {Resigning} */ it) => {
    const old = shown.get(it.chat);
    return old && idOf(old) === idOf(it) && Math.abs(old.wait_ms - it.wait_ms) < HOUR_MS;
  };
  const listed = resigning.filter((it) => model.chats.some(({ chat }) => chat === it.chat));
  if (!listed.every(isShown) || listed.length !== shown.size) await loadChats();
});

function checkIfAdmin() {
  const isMe = (/** @type {{name: string, admin: boolean}} */ it) =>
    it.admin && it.name === model.me.name;
  const isAdmin = model.chats.some((it) => it.group && it.members.some(isMe));
  if (!document.hidden && (isAdmin || told.size > 0)) checkResignations();
}
setInterval(checkIfAdmin, CHECK_MS);
document.addEventListener("visibilitychange", checkIfAdmin);
