// Mentions: offering members' names after `@`, and marking them in a message.

import { fill, folded, h } from "./dom.js";
import { chatNamed, model } from "./model.js";
import { called, profileOf } from "./profiles.js";
import { linked } from "./text.js";

const MOST_OFFERED = 6;
const BEGUN = /(?<![\w/=@\u00c0-\u02ff])[@＠]([\p{L}\p{M}\p{N}_.-]*)$/u;

/** Tells the device that the marks at the end of a name are part of it, as in `@sam.` beside `@sam`. */
const END_OF_NAME = "\u2060";

/**
 * A message's text, with its links, and with a mark wherever the device says that it mentions a member.
 * @param {import("./types").Message} message
 */
export function withMentions({ chat, text = "", mentions = [] }) {
  if (mentions.length === 0) return linked(text);
  const members = new Set(chatNamed(chat)?.members.map((it) => it.name));
  // Of those that start alike, the longest comes last.
  const ends = new Map(
    mentions.filter((it) => members.has(it.name)).map((it) => [it.start, it.end]),
  );
  const letters = [...text];
  let at = 0;
  const upTo = (/** @type {number} */ end) => {
    const part = letters.slice(at, end).join("");
    at = end;
    return part;
  };
  const parts = [...ends].flatMap(([start, end]) => [
    ...linked(upTo(start)),
    h("bdi", "mention", upTo(end)),
  ]);
  return [...parts, ...linked(upTo(letters.length))];
}

/**
 * The list that offers names while one is being typed.
 * @param {string} chat
 * @param {HTMLTextAreaElement} box
 */
export function nameOffers(chat, box) {
  const list = h("div", { id: "offers", role: "listbox", ariaLabel: "Members", hidden: true });
  /** @type {string[]} */
  let names = [];
  let [chosen, start, isComplete] = [0, 0, false];

  /** @param {string} name */
  const take = (name) => {
    const rest = /^([.-]*\w)* ?/.exec(box.value.slice(box.selectionEnd))?.[0] ?? "";
    const end = /[.-]$|\.{3}/.test(name) ? END_OF_NAME : "";
    box.setRangeText(`@${name}${end} `, start, box.selectionEnd + rest.length, "end");
    box.dispatchEvent(new Event("input"));
  };
  /** @param {string[]} offered */
  const draw = (offered, at = 0) => {
    [names, chosen] = [offered, at];
    const options = names.map((name, at) => {
      const props = { id: `offer-${at}`, role: "option", ariaSelected: String(at === chosen) };
      return h(
        "div",
        { ...props, onclick: () => take(name) },
        called(name, profileOf(name)?.display_name),
      );
    });
    fill(list, ...options);
    list.hidden = names.length === 0;
    if (list.hidden) box.removeAttribute("aria-activedescendant");
    else box.setAttribute("aria-activedescendant", `offer-${chosen}`);
    options[chosen]?.scrollIntoView({ block: "nearest" });
  };
  const offer = () => {
    const begun = BEGUN.exec(box.value.slice(0, box.selectionEnd));
    const group = chatNamed(chat);
    if (!begun || !group?.group || box.readOnly) return draw([]);
    const typed = (begun[1] ?? "").normalize("NFKC").toLowerCase();
    const others = group.members.map((it) => it.name).filter((it) => it && it !== model.me.name);
    const fits = others.filter((name) => name.startsWith(typed));
    const goesBy = (/** @type {string} */ name) =>
      folded(` ${profileOf(name)?.display_name ?? ""}`).includes(` ${folded(typed)}`);
    [start, isComplete] = [begun.index, fits.length === 1 && fits[0] === begun[1]];
    draw([...new Set([...fits.sort(), ...others.filter(goesBy).sort()])].slice(0, MOST_OFFERED));
  };

  box.setAttribute("aria-controls", list.id);
  box.addEventListener("input", offer);
  box.addEventListener("click", offer);
  box.addEventListener("blur", () => draw([]));
  box.addEventListener("keydown", (event) => {
    const { key, isComposing, altKey, shiftKey } = event;
    const [name, step] = [names[chosen], { ArrowDown: 1, ArrowUp: names.length - 1 }[key]];
    if (!name || isComposing || altKey) return;
    if (/^(Arrow[LR]|Home|End)/.test(key) || (key === "Enter" && isComplete)) return draw([]);
    if (step !== undefined) draw(names, (chosen + step) % names.length);
    else if ((key === "Enter" || key === "Tab") && !shiftKey) take(name);
    else if (key === "Escape") draw([]);
    else return;
    event.preventDefault();
    event.stopImmediatePropagation();
  });
  // The keyboard would close if the box lost the focus.
  list.onmousedown = (event) => event.preventDefault();
  return { node: list, close: () => draw([]) };
}
