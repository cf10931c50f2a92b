// One conversation: its messages, and the box to write in.

import { all, one, save } from "./api.js";
import { details } from "./details.js";
import { avatar, button, coalesce, fill, h, toast } from "./dom.js";
import { chatNamed, model } from "./model.js";
import { Outbox } from "./outbox.js";
import { Timeline } from "./timeline.js";

/** @typedef {import("./types").Message} Message */

/** A read mark is a message to the account's other devices, so a busy chat sends few of them. */
const READ_EVERY_MS = 1500;

/** @type {Map<string, string>} */
const drafts = new Map();

/** The link that leads back to the list, where there is no room for both. */
export function backLink() {
  return h("a", { href: "#/", className: "back", ariaLabel: "Back to chats" }, "‹");
}

/**
 * @param {string} name
 * @param {(text: string, command: unknown) => void} send
 */
function composer(name, send) {
  const value = drafts.get(name) ?? "";
  const box = h("textarea", {
    rows: 1,
    placeholder: "Message",
    ariaLabel: "Message",
    dir: "auto",
    value,
  });
  const context = h("div", "context");
  const node = h("form", "composer", context, box, h("button", "primary", "Send"));
  /** @type {{kind: "reply" | "edit", message: Message} | undefined} */
  let about;

  /** @param {typeof about} next */
  const turnTo = (next) => {
    if (next?.kind === "edit") box.value = next.message.text ?? "";
    else if (about?.kind === "edit") box.value = drafts.get(name) ?? "";
    about = next;
    const label = next?.kind === "edit" ? "Editing" : `Replying to ${next?.message.from}`;
    const cancel = button("Cancel", () => turnTo(undefined), "quiet");
    fill(
      context,
      ...(next ? [h("b", "", label), h("bdi", "preview", next.message.text), cancel] : []),
    );
    box.focus();
  };
  box.oninput = () => about?.kind !== "edit" && drafts.set(name, box.value);
  box.onkeydown = (event) => {
    if (event.key === "Escape") turnTo(undefined);
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    node.requestSubmit();
  };
  node.onsubmit = (event) => {
    event.preventDefault();
    const text = box.value;
    if (text.trim() === "") return;
    const amend = about && { to: { chat: name, id: about.message.id }, text };
    if (about?.kind === "edit") {
      save({ edit: amend }).then(() => turnTo(undefined), toast);
      return;
    }
    send(text, amend ? { reply: amend } : { send: { chat: name, text } });
    box.value = "";
    drafts.delete(name);
    turnTo(undefined);
  };
  return { node, box, turnTo };
}

/** @param {import("./types").Chat} chat */
function requestBar({ chat, title, group }) {
  /** @param {unknown} command */
  const decline = async (command) => {
    await one(command);
    location.hash = "#/";
  };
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
      ? button("Leave", () => decline({ group: { leave: { chat } } }), "danger")
      : button("Block", () => decline({ block: { name: title } }), "danger"),
  ];
}

/**
 * @param {string} name
 * @param {number} [seq] A message to open at.
 * @returns {import("./types").Pane}
 */
export function chatPane(name, seq) {
  const outbox = Outbox.of(name);
  const newest = () =>
    Math.max(timeline.messages.at(-1)?.seq ?? 0, chatNamed(name)?.last?.seq ?? 0);
  const write = composer(name, (text, command) => outbox.send({ text, command, after: newest() }));
  const latest = button("Latest ↓", () => timeline.toEnd(), "latest");
  const heading = h("div", "heading");
  const notice = h("div", "notice");

  const markRead = coalesce(async () => {
    const seq = timeline.messages.at(-1)?.seq;
    const looking = node.isConnected && !document.hidden && timeline.atEnd;
    if (!looking || !chatNamed(name)?.unread || model.me.removed) return;
    await all({ read: { chat: name, seq } }).catch(() => {});
    await new Promise((resolve) => setTimeout(resolve, READ_EVERY_MS));
  });
  const moved = () => {
    latest.hidden = timeline.atEnd;
    markRead();
  };
  /** @type {Timeline} */
  const timeline = new Timeline(
    name,
    {
      reply: (message) => write.turnTo({ kind: "reply", message }),
      edit: (message) => write.turnTo({ kind: "edit", message }),
      jump: (seq) => timeline.jump(seq),
    },
    outbox.node,
    moved,
  );
  const drawOutbox = () => {
    const stay = timeline.atEnd;
    outbox.draw(timeline.messages);
    if (stay) timeline.node.scrollTop = timeline.node.scrollHeight;
  };
  outbox.onSettled = drawOutbox;
  outbox.onChange = () => {
    drawOutbox();
    return timeline.toEnd().then(drawOutbox);
  };

  let drawn = "";
  const drawHeading = () => {
    const chat = chatNamed(name);
    const { title = name.startsWith("@") ? name : "", group = false, members = [] } = chat ?? {};
    const state = JSON.stringify([
      title,
      members.length,
      chat?.request,
      chat?.left,
      model.me.removed,
    ]);
    if (state === drawn) return;
    drawn = state;
    const under = group ? `Group of ${members.length}` : "End-to-end encrypted";
    fill(
      heading,
      avatar(title, group),
      h("div", "lines", h("h2", { dir: "auto" }, title), h("small", "", under)),
    );
    fill(
      notice,
      ...(chat?.request ? requestBar(chat) : [chat?.left && "You are no longer in this group."]),
    );
    write.node.hidden = chat?.left === true || model.me.removed;
    node.classList.toggle("direct", !group);
  };

  const header = h(
    "header",
    "",
    backLink(),
    heading,
    button("Details", () => details(name), "quiet"),
  );
  const node = h(
    "section",
    "chat",
    header,
    h("div", "window", timeline.node, latest),
    notice,
    write.node,
  );
  node.onkeydown = (event) => {
    if (event.key === "Escape") write.box.focus();
    const up =
      event.key === "ArrowUp" && !event.altKey && event.target === write.box && !write.box.value;
    if (up) /** @type {HTMLElement | null} */ (timeline.list.lastElementChild)?.focus();
  };
  document.onvisibilitychange = moved;
  latest.hidden = true;
  drawHeading();
  (seq === undefined ? timeline.toEnd() : timeline.jump(seq)).then(drawOutbox);

  return {
    node,
    focus: () => write.box.focus(),
    async refresh() {
      drawHeading();
      await timeline.refresh();
      await outbox.settle();
      drawOutbox();
    },
  };
}
