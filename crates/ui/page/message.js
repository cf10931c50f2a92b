// How one message looks, and what can be done with it.

import { save, sendReaction } from "./api.js";
import { ask, button, dialog, h, shortcut, spoken, toast } from "./dom.js";
import { fileNode } from "./file.js";
import { forward } from "./forward.js";
import { withMentions } from "./mentions.js";
import { closeWith, model } from "./model.js";
import { called } from "./profiles.js";
import { isSameEmoji } from "./text.js";
import { clock, day } from "./time.js";
import { isTouch, onLongPress } from "./touch.js";

/** @typedef {import("./types").Message} Message */
/** @typedef {import("./types").GroupChange} GroupChange */
/** @typedef {{reply(message: Message): void, edit(message: Message): void, jump(seq: number): void}} Actions */
/** @typedef {{message: Message, time: string, newDay: string | false, opens: boolean, firstNew: boolean, canWrite: boolean, changes: GroupChange[]}} Row */
/** @typedef {[label: string, key: string, act: () => void]} Tool */

const EMOJI = ["👍", "❤️", "😂", "😮", "😢", "🙏", "🎉"];
const MOST_CHANGES = 10;
const RUN_MS = 5 * 60_000;
const PLACEHOLDERS = {
  deleted: "This message was deleted.",
  unreadable: "This version of Lanternpost cannot read this message.",
  outdated: "This message was changed while you were out of the group.",
  share: "A recovery share was entrusted. It is kept under People.",
};

/**
 * A message's place at the cluster, which is what a change of members has.
 * @param {Message | undefined} message
 */
export function place(message) {
  return (message?.seq ?? 0) % 2 ** 40;
}

/** @param {GroupChange} change */
function changeNode({ change, remedy }) {
  return h("div", "change", change, remedy && h("b", "danger", ` (${remedy})`));
}

/**
 * The changes between two messages. Many are folded away, but for those that call for an answer.
 * @param {GroupChange[]} changes
 */
export function changesNode(changes) {
  const plain = changes.filter((it) => !it.remedy);
  if (plain.length <= MOST_CHANGES) return h("div", "changes", ...changes.map(changeNode));
  const summary = h("summary", "change", `${plain.length} changes to the group`);
  const urgent = changes.filter((it) => it.remedy).map(changeNode);
  return h("div", "changes", h("details", "", summary, ...plain.map(changeNode)), ...urgent);
}

/**
 * Groups messages into days, and into runs from one sender.
 * @param {Message[]} messages
 * @param {GroupChange[]} groupChanges
 * @param {number | null} firstNew
 * @param {boolean} canWrite
 * @returns {Row[]}
 */
export function rows(messages, groupChanges, firstNew, canWrite) {
  const days = messages.map((message) => day(message.at_ms));
  return messages.map((message, at) => {
    const before = messages[at - 1];
    const newDay = days[at] !== days[at - 1] && day(message.at_ms);
    const changes = groupChanges.filter((it) => it.seq > place(before) && it.seq < place(message));
    const opens =
      newDay !== false ||
      changes.length > 0 ||
      before?.from !== message.from ||
      message.at_ms - before.at_ms > RUN_MS;
    const time = clock(message.at_ms);
    return { message, time, newDay, opens, firstNew: message.seq === firstNew, canWrite, changes };
  });
}

/**
 * @param {Message} message
 * @param {string} emoji
 */
function react({ chat, id, reactions }, emoji) {
  const again = reactions?.some((it) => it.from === model.me.name && isSameEmoji(it.emoji, emoji));
  return sendReaction({ chat, id }, again ? "" : emoji);
}

/**
 * @param {Message} message
 * @param {() => void} close
 */
function emojiRow(message, close) {
  // An open dialog would swallow whatever is typed while the reaction is on its way.
  const choose = (/** @type {string} */ emoji) => {
    close();
    return react(message, emoji);
  };
  return h("div", "row emoji", ...EMOJI.map((it) => button(it, () => choose(it), "quiet")));
}

/** @param {Message} message */
function pickReaction(message) {
  closeWith(
    message,
    dialog("React", (close) => [emojiRow(message, close)]),
  );
}

/**
 * What a long press offers.
 * @param {Message} message
 * @param {Tool[]} offered
 */
function showSheet(message, offered) {
  const { from, text = "" } = message;
  const copy = () => navigator.clipboard.writeText(text).then(() => toast("Copied."));
  /** @type {Tool[]} */
  const tools = offered.filter(([label]) => label !== "React");
  if (text) tools.unshift(["Copy", "", copy]);
  const sheet = dialog("Message", (close) => {
    const entry = (/** @type {Tool} */ [label, , act]) => {
      const choose = () => {
        close();
        return act();
      };
      return button(label, choose, label === "Delete" ? "quiet danger" : "quiet");
    };
    const quote = h(
      "blockquote",
      { tabIndex: -1 },
      h("b", "", from),
      h("bdi", "preview", text.slice(0, 200) || message.file?.name),
    );
    return [quote, offered.length > 0 && emojiRow(message, close), ...tools.map(entry)];
  });
  sheet.className = "sheet";
  closeWith(message, sheet);
  sheet.onclick = ({ target, y }) => {
    if (target === sheet && y < sheet.getBoundingClientRect().top) sheet.close();
  };
}

/** @param {Message} message */
function remove({ chat, seq, id }) {
  const what = `It is hidden for everyone in this chat. The encrypted original stays in the cluster and \
on their devices, and anyone may already have read or copied it.`;
  const question = ask(
    "Delete this message?",
    "Delete",
    () => save({ delete: { to: { chat, id } } }),
    h("p", "", what),
  );
  closeWith({ chat, seq, id }, question, () => !question.querySelector("[aria-busy]"));
}

/** @param {import("./types").Quote} quote */
export function quoteNode({ from, excerpt }) {
  return h("blockquote", "", h("b", "", from), h("bdi", "", from ? excerpt : "An earlier message"));
}

/**
 * @param {Message} message
 * @param {boolean} canWrite
 */
function reactionsNode(message, canWrite) {
  const all = message.reactions ?? [];
  const firsts = all.filter((one) => one === all.find((it) => isSameEmoji(it.emoji, one.emoji)));
  const chips = firsts.map(({ emoji }) => {
    const who = all.filter((it) => isSameEmoji(it.emoji, emoji)).map((it) => it.from);
    const chip = button(`${emoji} ${who.length}`, () => react(message, emoji), "chip");
    const ariaPressed = String(who.includes(model.me.name));
    return Object.assign(chip, {
      title: who.join(", "),
      ariaPressed,
      tabIndex: -1,
      disabled: !canWrite,
    });
  });
  return chips.length > 0 && h("div", "reactions", ...chips);
}

/**
 * @param {Row} row
 * @param {Actions} actions
 */
export function messageNode(row, actions) {
  const { message, time, newDay, opens, firstNew, canWrite, changes } = row;
  const { from, event, reply_to: quote } = message;
  const mine = from === model.me.name;
  /** @type {Tool[]} */
  const tools = [
    ["Reply", "r", () => actions.reply(message)],
    ["React", "+", () => pickReaction(message)],
    ["Forward", "f", () => forward(message)],
    ["Edit", "e", () => actions.edit(message)],
    ["Delete", "Delete", () => remove(message)],
  ];
  const offered = event || !canWrite ? [] : tools.slice(0, mine ? 5 : 3);
  const quoted = quote && quoteNode(quote);
  if (quoted && quote.from) quoted.onclick = () => actions.jump(quote.seq);
  const saved = mine && h("span", { title: "Saved", ariaLabel: "Saved", role: "img" }, " ✓");
  const words = withMentions(message);
  const bubble = h(
    "div",
    message.mentions_me ? "bubble mentions-me" : "bubble",
    opens && !mine
      ? h("b", "from", message.display_name ? called(from, message.display_name) : from)
      : spoken(mine ? "You" : from),
    message.mentions_me && spoken("mentions you"),
    quoted,
    fileNode(message),
    event
      ? h("i", "text muted", PLACEHOLDERS[event])
      : h("span", { className: "text", dir: "auto" }, ...words),
    h(
      "small",
      "meta",
      message.edited && "edited ",
      h("time", "", time),
      saved,
      mine && h("span", "receipt"),
    ),
    h("div", "actions", ...offered.map(([label, , act]) => button(label, act, "quiet"))),
  );
  if (!event) {
    const more = () => showSheet(message, offered);
    onLongPress(bubble, more);
    // A screen reader has no long press.
    if (isTouch())
      bubble.append(Object.assign(button("", more, "spoken"), { ariaLabel: "Actions" }));
  }
  const className = ["message", mine && "mine", opens && "opens"].filter(Boolean).join(" ");
  const dayNode = newDay && h("div", "day", newDay);
  const node = h(
    "article",
    { className, tabIndex: -1 },
    changes.length > 0 && changesNode(changes),
    dayNode,
    firstNew && h("div", "new", "New messages"),
    bubble,
    reactionsNode(message, canWrite),
  );
  node.dataset.key = String(message.seq);
  node.onkeydown = (pressed) => {
    const tool = offered.find(([, key]) => key === shortcut(pressed));
    if (!tool || pressed.ctrlKey || pressed.metaKey || pressed.altKey) return;
    pressed.preventDefault();
    tool[2]();
  };
  return node;
}
