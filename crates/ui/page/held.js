// Says which chats hold messages back, and what those wait for.

import { fill, h } from "./dom.js";
import { linkTo, model } from "./model.js";

/** More would push the chats off the screen. */
const MOST_LINES = 3;

/**
 * @param {HTMLElement} banner
 * @param {import("./types").Held[]} held
 */
export function drawHeld(banner, held) {
  const lines = held.slice(0, MOST_LINES).map(({ chat, reason }) => {
    const known = model.chats.find((it) => it.chat === chat);
    const name = known?.title ? h("a", { href: linkTo(chat) }, known.title) : "a chat";
    return h("div", "", "Not up to date: messages in ", name, ` are held back, ${reason}.`);
  });
  const more = held.length - lines.length;
  fill(banner, ...lines, more > 0 && h("div", "", `And ${more} more.`));
}
