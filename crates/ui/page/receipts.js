// Receipts and typing: showing the others', telling of one's own typing, and turning both off.

import { all, one } from "./api.js";
import { coalesce, dialog, h, toast } from "./dom.js";
import { chatNamed, model } from "./model.js";

/** @typedef {{name: string, first: number, delivered: number, read: number}} Receipt */
/** @typedef {{receipts: Receipt[], typing: string[]}} Heard */

/** After this long without a key, the user is no longer typing. */
const PAUSE_MS = 5000;

/** @param {string[]} names */
const listed = (names) => new Intl.ListFormat("en").format(names.map((name) => `@${name}`));

/** @param {string[]} names */
function typingText(names) {
  if (names.length > 2) return `${names.length} people are typing…`;
  return names.length > 0 ? `${listed(names)} ${names.length > 1 ? "are" : "is"} typing…` : "";
}

/**
 * Fills in the second tick of one's own message.
 * @param {HTMLElement} tick
 * @param {Receipt[]} receipts
 * @param {boolean} isGroup
 */
function drawTick(tick, receipts, isGroup) {
  const seq = Number(tick.closest("article")?.dataset.key);
  const have = receipts.filter((it) => it.first <= seq && seq <= it.delivered);
  const read = [...new Set(have.filter((it) => seq <= it.read).map((it) => it.name))];
  const unread = [...new Set(have.map((it) => it.name))].filter((it) => !read.includes(it));
  const lines = [
    read.length > 0 && (isGroup ? `Read by ${listed(read)}` : "Read"),
    unread.length > 0 && (isGroup ? `Delivered to ${listed(unread)}` : "Delivered"),
  ].filter((line) => line !== false);
  const title = lines.join(". ");
  if (tick.title === title) return;
  Object.assign(tick, { title, ariaLabel: title || null, role: title ? "img" : null });
  tick.textContent = title && `✓${isGroup ? read.length || unread.length : ""}`;
  tick.classList.toggle("read", read.length > 0);
  const show = () => dialog("Receipts", () => lines.map((line) => h("p", "", `${line}.`)));
  tick.onclick = title && isGroup ? show : null;
}

/**
 * Tells the chat when the user types in `box`. The device decides how often that is passed on.
 * @param {string} name
 * @param {HTMLTextAreaElement} box
 */
function tellOfTyping(name, box) {
  let [isTyping, timer] = [false, 0];
  const tell = coalesce(async () => {
    const chat = chatNamed(name)?.chat;
    if (chat) await all({ typing: { chat, stop: !isTyping } }).catch(() => {});
    await new Promise((resolve) => setTimeout(resolve, 1000));
  });
  const set = (/** @type {boolean} */ now) => {
    clearTimeout(timer);
    if (now || isTyping) tell();
    isTyping = now;
    if (now) timer = window.setTimeout(set, PAUSE_MS, false);
  };
  box.addEventListener("input", () => set(box.value !== ""));
  box.form?.addEventListener("submit", () => set(false));
}

/**
 * @param {string} name
 * @param {HTMLElement} list The chat's messages. They are not redrawn, since one may be playing.
 * @param {HTMLTextAreaElement} box
 */
export function activity(name, list, box) {
  /** @type {Heard} */
  let heard = { receipts: [], typing: [] };
  const typing = h("small", "typing");
  const draw = () => {
    typing.textContent = typingText(heard.typing);
    const isGroup = chatNamed(name)?.group ?? false;
    for (const tick of list.querySelectorAll(".receipt")) {
      if (tick instanceof HTMLElement) drawTick(tick, heard.receipts, isGroup);
    }
  };
  const refresh = coalesce(async () => {
    const chat = chatNamed(name)?.chat;
    if (!chat || document.hidden || model.open !== name) return;
    // The chat is whole without them, so a failure is not worth the user's attention.
    heard = (await all({ receipts: { chat } }).catch(() => []))[0] ?? { ...heard, typing: [] };
    draw();
  });
  tellOfTyping(name, box);
  refresh();
  return { typing, draw, refresh };
}

/** The account's two switches. */
export function privacySwitches() {
  const labels = {
    receipts: "Send and see delivery and read receipts",
    typing: "Show and see who is typing",
  };
  const switches = Object.entries(labels).map(([key, label]) => {
    const box = h("input", { type: "checkbox", disabled: true });
    box.onchange = async () => {
      box.ariaBusy = "true";
      await one({ privacy: { [key]: box.checked ? "on" : "off" } }).catch(toast);
      box.ariaBusy = null;
      refresh();
    };
    return { key, box, node: h("label", "switch", box, label) };
  });
  const refresh = coalesce(async () => {
    const now = await one({ privacy: {} });
    if (switches.some((it) => it.box.ariaBusy)) return;
    for (const { key, box } of switches) [box.checked, box.disabled] = [now[key] === "on", false];
  });
  const note = h(
    "small",
    "",
    "These hold on all your devices. A request is told nothing until you accept it.",
  );
  return { nodes: [...switches.map((it) => it.node), note], refresh };
}
