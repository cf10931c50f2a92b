// The list of chats, the search box, and the ways to start a chat.

import { all, one } from "./api.js";
import { ask, avatar, button, coalesce, field, fill, h, input, reconcile, when } from "./dom.js";
import { linkTo, model, nameOf, names } from "./model.js";

/** @typedef {import("./types").Chat} Chat */
/** @typedef {{href: string, title: string, group: boolean, line: string, at_ms: number, badge: string, open: boolean}} Entry */

/** @param {Entry} entry */
function entryNode({ href, title, group, line, at_ms, badge, open }) {
  const top = h("span", "line", h("bdi", "title", title), h("time", "", when(at_ms)));
  const bottom = h("span", "line", h("bdi", "preview", line), badge && h("span", "badge", badge));
  const props = { href, className: "entry", ariaCurrent: open ? "page" : null };
  const node = h("a", props, avatar(title, group), h("span", "lines", top, bottom));
  node.dataset.key = href;
  return node;
}

/**
 * @param {Chat} chat
 * @returns {Entry}
 */
function chatEntry(chat) {
  const { title, group, last, unread } = chat;
  const href = linkTo(nameOf(chat));
  const from = last?.from === model.me.name ? "You" : group && last?.from;
  const line = last ? `${from ? `${from}: ` : ""}${last.excerpt}` : "No messages yet";
  const count = unread > 999 ? "999+" : String(unread || "");
  const open = `${location.hash}/`.startsWith(`${href}/`);
  return {
    href,
    title,
    group,
    line,
    at_ms: chat.last_at_ms,
    badge: chat.request ? "request" : count,
    open,
  };
}

/** @param {string} query */
async function search(query) {
  /** @type {import("./types").Message[]} */
  const hits = await all({ search: { words: [query], limit: 50 } });
  const titled = model.chats.filter((chat) =>
    chat.title.toLowerCase().includes(query.toLowerCase()),
  );
  const found = hits.flatMap((hit) => {
    const chat = model.chats.find((chat) => chat.chat === hit.chat);
    if (!chat) return [];
    const line = `${hit.from}: ${hit.text?.slice(0, 200)}`;
    const href = linkTo(nameOf(chat), hit.seq);
    return [{ ...chatEntry(chat), href, line, at_ms: hit.at_ms, badge: "", open: false }];
  });
  return [...titled.map(chatEntry), ...found];
}

function newChat() {
  const name = input();
  const act = async () => {
    /** @type {import("./types").Person} */
    const person = await one({ safety: { name: name.value } });
    location.hash = linkTo(`@${person.name}`);
  };
  ask("New chat", "Start", act, field("Their name", name));
}

function newGroup() {
  const [name, people] = [input({ spellcheck: true }), input({ placeholder: "bob, carol" })];
  const act = async () => {
    /** @type {{chat: string}} */
    const made = await one({
      group: { create: { name: name.value, people: names(people.value) } },
    });
    location.hash = linkTo(made.chat);
  };
  ask("New group", "Create", act, field("Group name", name), field("Members", people));
}

export function sidebar() {
  const query = input({
    type: "search",
    placeholder: "Search",
    ariaLabel: "Search",
    required: false,
  });
  const list = h("nav", { className: "entries", ariaLabel: "Chats" });
  const none = h("p", "muted none");
  const toSign = h("span", "badge");

  const draw = coalesce(async () => {
    const words = query.value.trim();
    const entries = words ? await search(words) : model.chats.map(chatEntry);
    reconcile(list, entries, entryNode);
    fill(none, entries.length === 0 && (words ? "Nothing found." : "No chats yet."));
    const unread = model.chats.reduce((sum, chat) => sum + (chat.request ? 0 : chat.unread), 0);
    document.title = unread ? `(${unread}) Lanternpost` : "Lanternpost";
  });
  query.oninput = draw;

  const refreshAccount = async () => {
    /** @type {import("./types").Proposal[]} */
    const proposals = await all({ proposal: "list" }).catch(() => []);
    const waiting = proposals.filter((it) => !it.signed_by.includes(model.me.device));
    fill(toSign, String(waiting.length || ""));
  };

  const node = h(
    "aside",
    "",
    h("header", "", avatar(model.me.name), h("h1", "", `@${model.me.name}`)),
    h(
      "div",
      "tools",
      query,
      h("div", "row", button("New chat", newChat), button("New group", newGroup)),
    ),
    none,
    list,
    h(
      "footer",
      "",
      h("a", { href: "#/devices" }, "Devices", toSign),
      h("a", { href: "#/people" }, "People"),
    ),
  );

  addEventListener("keydown", (event) => {
    if (document.querySelector("dialog")) return;
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    const links = [...list.querySelectorAll("a")];
    if (event.key === "k" && (event.ctrlKey || event.metaKey)) {
      if (node.offsetWidth === 0) location.hash = "#/";
      setTimeout(() => query.select());
    } else if (step && event.altKey) {
      links[links.findIndex((link) => link.ariaCurrent) + step]?.click();
    } else if (step && node.contains(document.activeElement)) {
      links[links.findIndex((link) => link.matches(":focus")) + step]?.focus();
    } else return;
    event.preventDefault();
  });
  return { node, draw, refreshAccount };
}
