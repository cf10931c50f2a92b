// The list of chats, the search box, and the ways to start a chat.

import { all, listProposals, one } from "./api.js";
import {
  ask,
  avatar,
  button,
  coalesce,
  field,
  fill,
  folded,
  h,
  input,
  reconcile,
  shortcut,
  spoken,
} from "./dom.js";
import { changeGroup } from "./group.js";
import { storageWarning } from "./install.js";
import { chatNamed, linkTo, loadChats, model, nameOf, names } from "./model.js";
import { notificationsButton } from "./notify.js";
import { called, editProfile, face, profileOf } from "./profiles.js";
import { when } from "./time.js";
import { drafts, unsent } from "./unsent.js";

/** @typedef {import("./types").Chat} Chat */
/** @typedef {{href: string, title: string, group: boolean, line: string, time: string, isMarked?: boolean, badge: string, open: boolean, flag: string, mentioned: boolean, profile?: import("./types").Profile}} Entry */

const RESULTS = 50;
/** A screenful of a long list is painted before the rest is made. */
const FIRST_DRAWN = 30;
const PAINT_MS = 30;
const FLAGS = {
  sending: "",
  waiting: "Waiting",
  unconfirmed: "Unconfirmed",
  refused: "Not sent",
  unkept: "Not sent",
};

/** @param {Entry} entry */
function entryNode({
  href,
  title,
  group,
  line,
  time,
  isMarked,
  badge,
  open,
  flag,
  mentioned,
  profile,
}) {
  const name = profile ? called(title, profile.display_name) : title;
  const top = h(
    "span",
    "line",
    h("bdi", "title", name),
    time && h("time", isMarked ? "marked" : "", time),
  );
  const preview = h("span", "preview", flag && h("b", "danger", `${flag}: `), h("bdi", "", line));
  const sign = { className: "badge mentioned", role: "img", ariaLabel: "You are mentioned" };
  const bottom = h(
    "span",
    "line",
    preview,
    mentioned && badge && h("span", sign, "@"),
    badge && h("span", "badge", badge, spoken(" unread")),
  );
  const props = { href, className: "entry", ariaCurrent: open ? "page" : null };
  const node = h(
    "a",
    props,
    profile ? face(title) : avatar(title, group),
    h("span", "lines", top, bottom),
  );
  node.dataset.key = href;
  return node;
}

/**
 * What waits in a chat, as a flag and a text.
 * @param {string} name
 * @param {boolean} open
 */
function unfinished(name, open) {
  const stuck = unsent().findLast((item) => item.chat === name && FLAGS[item.status]);
  if (stuck) return { flag: FLAGS[stuck.status], line: stuck.text.slice(0, 200) };
  const draft = drafts.get(name)?.edit?.[1] || drafts.get(name)?.text;
  return draft && !open ? { flag: "Draft", line: draft.slice(0, 200) } : {};
}

/**
 * @param {Pick<Chat, "title"> & Partial<Chat>} chat
 * @returns {Entry}
 */
function chatEntry({
  chat = "",
  title,
  group = false,
  last,
  unread = 0,
  request,
  last_at_ms = 0,
  muted,
  pinned,
  mention,
  resigning,
}) {
  const name = group ? chat : title;
  const href = linkTo(chat || name);
  const from = last?.from === model.me.name ? "You" : group && last?.from;
  const line = last ? `${from ? `${from}: ` : ""}${last.excerpt}` : "No messages yet";
  const count = unread > 999 ? "999+" : String(unread || "");
  const badge = request ? `request ${count}`.trim() : count;
  const open = model.open === name;
  const going = resigning && (resigning.leaves ? "leaving" : "stepping down");
  const marks = [going, pinned && "pinned", muted && "muted", last_at_ms > 0 && when(last_at_ms)];
  const time = marks.filter(Boolean).join(" · ");
  const mentioned = Boolean(mention) && !request;
  const entry = {
    href,
    title,
    group,
    line,
    time,
    isMarked: pinned || muted || Boolean(going),
    badge,
    open,
    flag: "",
    mentioned,
  };
  const profile = group || request ? undefined : profileOf(title);
  return { ...entry, profile, ...unfinished(name, open) };
}

/**
 * A chat is not put away while it has a message that is not saved.
 * @param {Chat} chat
 */
function isPutAway(chat) {
  return chat.archived && !unsent().some((item) => item.chat === nameOf(chat));
}

/** @param {Chat[]} chats */
function countUnread(chats) {
  const count = (/** @type {Chat} */ it) => (it.muted ? Number(Boolean(it.mention)) : it.unread);
  return chats.reduce((sum, chat) => sum + (chat.request ? 0 : count(chat)), 0);
}

/** A first message that waits has no conversation yet, and must be in the list all the same. */
function chatEntries() {
  const written = new Set([...unsent().map((item) => item.chat), ...drafts.keys()]);
  const begun = [...written].filter((name) => name.startsWith("@") && !chatNamed(name));
  const flagged = begun.map((title) => chatEntry({ title })).filter((entry) => entry.flag);
  return [...flagged, ...model.chats.filter((chat) => !isPutAway(chat)).map(chatEntry)];
}

/**
 * @param {string} query
 * @param {number} limit
 */
async function search(query, limit) {
  /** @type {import("./types").Message[]} */
  const hits = await all({ search: { words: [query], limit: limit + 1 } });
  const titled = model.chats.filter((chat) =>
    folded(`${chat.title} ${chat.display_name ?? ""}`).includes(folded(query)),
  );
  const found = hits.slice(0, limit).flatMap((hit) => {
    const chat = model.chats.find((chat) => chat.chat === hit.chat);
    if (!chat) return [];
    const [href, line] = [linkTo(chat.chat, hit.seq), `${hit.from}: ${hit.excerpt}`];
    return [
      { ...chatEntry(chat), href, line, time: when(hit.at_ms), badge: "", open: false, flag: "" },
    ];
  });
  return { entries: [...titled.map(chatEntry), ...found], hasMore: hits.length > limit };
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
  const key = crypto.randomUUID();
  const act = async () => {
    const create = { name: name.value, people: names(people.value), key };
    const chat = await changeGroup({ create });
    await loadChats();
    location.hash = linkTo(chat);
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
  const toSign = h("span", "badge for-members");

  const own = Object.assign(button("", editProfile, "quiet own"), {
    ariaLabel: "Your profile",
    title: "Your profile",
  });

  let limit = RESULTS;
  /** @param {number} most */
  const show = (most) => {
    limit = most;
    return draw();
  };
  const more = button("Show older results", () => show(limit + RESULTS), "quiet");
  let isInArchive = false;
  const turn = () => {
    isInArchive = !isInArchive;
    return draw();
  };
  const archive = button("", turn, "quiet");

  const draw = coalesce(async () => {
    reconcile(own, [profileOf(model.me.name) ?? null], () => face(model.me.name));
    const words = query.value.trim();
    const archived = model.chats.filter(isPutAway);
    isInArchive &&= archived.length > 0;
    archive.hidden = archived.length === 0 || words !== "";
    const news = isInArchive ? 0 : countUnread(archived);
    fill(
      archive,
      isInArchive ? "Leave the archive" : `Archived (${archived.length}) `,
      news > 0 && h("span", "badge", String(news), spoken(" unread")),
    );
    const listed = () => ({
      entries: isInArchive ? archived.map(chatEntry) : chatEntries(),
      hasMore: false,
    });
    const { entries, hasMore } = words ? await search(words, limit) : listed();
    more.hidden = !hasMore;
    if (!list.firstChild && entries.length > FIRST_DRAWN) {
      reconcile(list, entries.slice(0, FIRST_DRAWN), entryNode);
      await new Promise((drawn) => setTimeout(drawn, PAINT_MS));
    }
    reconcile(list, entries, entryNode);
    fill(
      none,
      entries.length === 0 &&
        !hasMore &&
        archive.hidden &&
        (words ? "Nothing found." : "No chats yet."),
    );
    const unread = countUnread(model.chats);
    document.title = unread ? `(${unread}) Lanternpost` : "Lanternpost";
  });
  query.oninput = () => show(RESULTS);
  more.hidden = archive.hidden = true;

  const refreshAccount = async () => {
    /** @type {import("./types").Proposal[]} */
    const proposals = await listProposals().catch(() => []);
    const waiting = proposals.filter((it) => !it.signed_by.includes(model.me.device));
    fill(toSign, String(waiting.length || ""));
  };

  const node = h(
    "aside",
    "",
    h("header", "", own, h("h1", "grow", `@${model.me.name}`), notificationsButton()),
    h(
      "div",
      "tools",
      query,
      h("div", "row for-members", button("New chat", newChat), button("New group", newGroup)),
    ),
    storageWarning(),
    none,
    list,
    more,
    archive,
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
    if (shortcut(event) === "k" && (event.ctrlKey || event.metaKey)) {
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
