// The end of a chat: messages that are on their way, or that did not get there.

import { ask, button, h, reconcile } from "./dom.js";
import { waitingFileNode } from "./file.js";
import { quoteNode } from "./message.js";
import { canWriteIn } from "./model.js";
import { storage } from "./storage.js";
import { discard, loadUnsent, unsent } from "./unsent.js";

/** @typedef {import("./types").Unsent} Unsent */

const PROGRESS_EVERY_MS = 250;
const LABELS = {
  sending: "Sending…",
  waiting: "Waiting: not saved yet. It goes as soon as the cluster can take it.",
  unconfirmed: "Unconfirmed: it may or may not have been saved. It is tried until that is known.",
  refused: "Refused: no one will see it.",
  unkept: "Not sent yet, and only in this tab, which keeps trying.",
};

const LACKS_ROOM = "Waiting until this device has room.";

/** @param {Unsent} item */
function stopTrying(item) {
  const what =
    "It may already have been saved. If so, it will still appear, and you can delete it.";
  ask("Stop trying?", "Stop", () => discard(item), h("p", "", what));
}

/**
 * @param {Unsent & {canWrite: boolean, lacksRoom: boolean}} item
 * @param {(item: Unsent) => Promise<void>} rewrite
 */
function itemNode(item, rewrite) {
  const { status, reason } = item;
  const text = h("span", { className: "text", dir: "auto" }, item.text);
  const quote = item.edit ? { ...item.edit, from: "An edit of" } : item.reply_to;
  const why = (status === "refused" || status === "unkept") && ` (${reason})`;
  const choices =
    status === "unconfirmed"
      ? [button("Stop trying", () => stopTrying(item))]
      : [
          item.canWrite && !item.file && button("Edit", () => rewrite(item)),
          button("Discard", () => discard(item)),
        ];
  return h(
    "div",
    `message mine outgoing ${status}`,
    h("div", "bubble", quote && quoteNode(quote), waitingFileNode(item), text),
    item.file &&
      status !== "refused" &&
      h("progress", { id: `upload-${item.id}`, max: item.file.bytes || 1, ariaLabel: "Uploaded" }),
    h(
      "small",
      { className: "state", title: reason ?? "" },
      status === "waiting" && item.lacksRoom ? LACKS_ROOM : LABELS[status],
      why,
    ),
    (status !== "sending" || item.file) && h("div", "row", ...choices),
  );
}

/**
 * @param {string} chat
 * @param {(item: Unsent) => Promise<void>} rewrite Puts a message back in the box.
 */
export function outbox(chat, rewrite) {
  const node = h("div", { role: "status" });
  let timer = 0;
  /** @param {import("./types").Message[]} shown The chat's messages that are in the page. */
  const draw = (shown) => {
    // A message can reach history a moment before its own answer does.
    const items = unsent().filter(
      (it) => it.chat === chat && !shown.some(({ id }) => id === it.id),
    );
    const lacksRoom = storage.failure !== "";
    const rows = items.map((it) => ({ ...it, uploaded: 0, canWrite: canWriteIn(chat), lacksRoom }));
    reconcile(node, rows, (item) => itemNode(item, rewrite));
    // Progress redraws no row, or its buttons could not be pressed.
    for (const { id, uploaded = 0 } of items) {
      const bar = node.querySelector(`#upload-${id}`);
      if (!bar) continue;
      bar.setAttribute("value", String(uploaded));
      clearTimeout(timer);
      timer = window.setTimeout(
        () => node.isConnected && loadUnsent().catch(() => {}),
        PROGRESS_EVERY_MS,
      );
    }
  };
  return { node, draw };
}
