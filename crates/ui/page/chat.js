// One conversation: its messages, and the box to write in.

import { all, one } from "./api.js";
import { attachButton } from "./attach.js";
import { composer } from "./composer.js";
import { personDetails } from "./details.js";
import { avatar, button, coalesce, fill, h } from "./dom.js";
import { changeGroup, groupDetails } from "./group.js";
import { canWriteIn, chatNamed, isShutOut, loadChats, model } from "./model.js";
import { outbox } from "./outbox.js";
import { called, face, profileOf } from "./profiles.js";
import { activity } from "./receipts.js";
import { Timeline } from "./timeline.js";
import { backToList, isTouch } from "./touch.js";

/** A read mark is a message to the account's other devices, so a busy chat sends few of them. */
const READ_EVERY_MS = 1500;

/** The link that leads back to the list, where there is no room for both. */
export function backLink() {
  const onclick = (/** @type {Event} */ event) => {
    event.preventDefault();
    backToList();
  };
  return h("a", { href: "#/", className: "back", ariaLabel: "Back to chats", onclick }, "‹");
}

/** @param {import("./types").Chat} chat */
function requestBar({ chat, title, group }) {
  const open = model.open;
  const close = () => model.open === open && backToList();
  return [
    h(
      "span",
      "",
      group
        ? "Someone you don't know added you to this group."
        : `${title} is not in your contacts.`,
    ),
    button("Accept", () => one({ accept: { chat } }), "primary"),
    group
      ? button("Leave", () => changeGroup({ leave: { chat } }).then(close), "danger")
      : button("Block", () => one({ block: { name: title } }).then(close), "danger"),
  ];
}

/**
 * What stands above the box, or in its place.
 * @param {string} name
 */
function noticeOf(name) {
  const chat = chatNamed(name);
  if (isShutOut()) return [];
  if (model.blocked.includes(name)) {
    const unblock = button("Unblock", () => one({ unblock: { name } }), "primary");
    return [h("span", "", `You have blocked ${name}. What they write is hidden.`), unblock];
  }
  if (!chat?.left) return chat?.request ? requestBar(chat) : [];
  const archive = () => one({ archive: { chat: name } }).then(loadChats);
  return [
    h("span", "", "You are no longer in this group."),
    !chat.archived && button("Archive", archive, "for-members"),
  ];
}

/**
 * Returns what to call with the messages that the user has seen. The device decides what that marks.
 * The last ones are reported even if the user has left the chat by then.
 * @param {string} chat
 */
function readMarker(chat) {
  /** @type {Map<number, number>} The end of each run that is yet to be reported, by its start. */
  const runs = new Map();
  let told = { from: 0, seq: 0 };
  const mark = coalesce(async () => {
    if (runs.size === 0 || isShutOut()) return;
    for (const [from, seq] of [...runs]) {
      await all({ seen: { chat, from: from || undefined, seq } });
      told = { from, seq };
      if (runs.get(from) === seq) runs.delete(from);
    }
    await loadChats();
    await new Promise((resolve) => setTimeout(resolve, READ_EVERY_MS));
  });
  return (/** @type {typeof told} */ { from, seq }) => {
    // A message that was held back can turn up among those that were reported.
    const unread = chatNamed(chat)?.first_unread ?? Infinity;
    if (told.from <= from && seq <= told.seq && (unread < from || seq < unread)) return;
    const met = [...runs].filter(([start, end]) => start <= seq && from <= end);
    for (const [start] of met) runs.delete(start);
    runs.set(Math.min(from, ...met.flat()), Math.max(seq, ...met.flat()));
    mark();
  };
}

/**
 * @param {string} name
 * @param {number} [seq] A message to open at.
 * @returns {import("./types").Pane}
 */
export function chatPane(name, seq) {
  const write = composer(
    name,
    () => timeline.toEnd(),
    (id) => timeline.messages.find((it) => it.id === id),
  );
  const unsent = outbox(name, write.rewrite);
  const latest = button("Latest ↓", () => timeline.skipToEnd(), "latest");
  const heading = h("div", { className: "heading", tabIndex: -1 });
  const notice = h("div", "notice");

  const markRead = readMarker(name);
  const moved = () => {
    latest.hidden = timeline.atEnd;
    others.draw();
    const seen = node.isConnected && timeline.seen();
    const firstUnread = chatNamed(name)?.first_unread;
    const hasNews = timeline.atEnd && timeline.messages.at(-1)?.from !== model.me.name;
    if (seen && (hasNews || (firstUnread && firstUnread <= seen.seq))) markRead(seen);
  };
  /** @type {Timeline} */
  const timeline = new Timeline(
    name,
    { reply: write.reply, edit: write.edit, jump: (seq) => timeline.jump(seq) },
    unsent,
    moved,
  );

  const others = activity(name, timeline.list, write.box);

  let drawn = "";
  const drawHeading = () => {
    const chat = chatNamed(name);
    const { title = name.startsWith("@") ? name : "", group = false, members = [] } = chat ?? {};
    const profile = group || chat?.request ? undefined : profileOf(title);
    const state = JSON.stringify([
      title,
      profile,
      members.length,
      chat?.request,
      chat?.archived,
      canWriteIn(name),
      isShutOut(),
    ]);
    if (state === drawn) return;
    drawn = state;
    const under = group ? `Group of ${members.length}` : "End-to-end encrypted";
    fill(
      heading,
      profile ? face(title) : avatar(title, group),
      h(
        "div",
        "lines",
        h("h2", { dir: "auto" }, profile ? called(title, profile.display_name) : title),
        others.typing,
        h("small", "", under),
      ),
    );
    fill(notice, ...noticeOf(name));
    node.classList.toggle("direct", !group);
  };

  const details = () => {
    const chat = chatNamed(name);
    return chat?.group ? groupDetails(chat) : personDetails(name);
  };
  const header = h("header", "", backLink(), heading, button("Details", details, "quiet"));
  const node = h(
    "section",
    "chat",
    header,
    h("div", "window", timeline.node, latest),
    notice,
    write.node,
  );
  write.box.before(attachButton(name, node, () => timeline.toEnd()));
  node.onkeydown = (event) => {
    if (event.key === "Escape") write.box.focus();
    const up =
      event.key === "ArrowUp" && !event.altKey && event.target === write.box && !write.box.value;
    if (up) /** @type {HTMLElement | null} */ (timeline.list.lastElementChild)?.focus();
  };
  latest.hidden = true;
  drawHeading();
  if (seq === undefined) timeline.open();
  else timeline.jump(seq);

  return {
    node,
    // A keyboard that came up by itself would cover what there is to read.
    focus: () => (isTouch() ? heading : write.box).focus(),
    refreshSignals: others.refresh,
    uncovered() {
      moved();
      others.refresh();
    },
    async refresh(changed) {
      if (changed !== "unsent") others.refresh();
      drawHeading();
      write.draw();
      if (changed === "unsent") timeline.drawTail();
      else await timeline.refresh();
    },
  };
}
