// Messages that are on their way, or that did not get there. They outlive a change of pane.

import { all, one } from "./api.js";
import { button, h, reconcile, toast } from "./dom.js";
import { model } from "./model.js";

/** @typedef {import("./types").Message} Message */
/** @typedef {import("./types").Sent} Sent */
/**
 * @typedef {object} Outgoing
 * @property {string} text
 * @property {unknown} command
 * @property {number} after The newest message when it was written.
 * @property {Sent["status"] | "sending" | "failed"} status
 * @property {string} [id]
 * @property {string} [reason]
 */

const LABELS = {
  sending: "Sending…",
  saved: "Saved",
  unconfirmed: "Unconfirmed: it may or may not have been saved. This will settle by itself.",
  refused: "Refused: no one will see it.",
  failed: "Not known to be saved.",
};

/** @type {Map<string, Outbox>} */
const outboxes = new Map();

export class Outbox {
  /** @type {Outgoing[]} */
  #items = [];
  #queue = Promise.resolve();
  node = h("div", { role: "status" });
  /** @type {() => void} */
  onChange = () => {};
  /** @type {() => void} */
  onSettled = () => {};

  /** @param {string} chat */
  constructor(chat) {
    this.chat = chat;
  }

  /** @param {string} chat */
  static of(chat) {
    const outbox = outboxes.get(chat) ?? new Outbox(chat);
    outboxes.set(chat, outbox);
    return outbox;
  }

  /**
   * Sends one at a time, since a browser may reorder requests.
   * @param {Omit<Outgoing, "status">} draft
   */
  send({ text, command, after }) {
    /** @type {Outgoing} */
    const item = { text, command, after, status: "sending" };
    this.#items.push(item);
    this.#queue = this.#queue.then(async () => {
      const failed = (/** @type {Error} */ error) => ({ status: "failed", reason: error.message });
      Object.assign(item, await one(command).catch(failed));
      this.onChange();
      // The news that it has settled can overtake its answer.
      if (item.status === "unconfirmed") this.settle().then(() => this.onSettled(), toast);
    });
    this.onChange();
  }

  /** Finds out how unconfirmed sends have ended. */
  async settle() {
    const waiting = this.#items.filter((item) => item.status === "unconfirmed");
    if (waiting.length === 0) return;
    /** @type {Sent[]} */
    const still = await all("unsettled");
    for (const item of waiting.filter((item) => !still.some((sent) => sent.id === item.id))) {
      await all("catch_up");
      /** @type {Message[]} */
      const since = await all({ history: { chat: this.chat, after: item.after } });
      item.status = since.some((message) => message.id === item.id) ? "saved" : "refused";
    }
  }

  /** @param {Message[]} shown The conversation's messages that are in the page. */
  draw(shown) {
    const own = shown.filter((message) => message.device === model.me.device);
    const passed = (/** @type {Outgoing} */ item) =>
      item.status === "saved" && (shown[0]?.seq ?? 0) > item.after + 1;
    this.#items = this.#items.filter(
      (item) => !own.some((it) => it.id === item.id) && !passed(item),
    );
    // A message can reach history a moment before its own answer does.
    const inFlight = this.#items.find((item) => item.status === "sending");
    const arrived = own.some(
      (it) => inFlight && it.seq > inFlight.after && it.text === inFlight.text,
    );
    const items = this.#items.filter((item) => !(arrived && item === inFlight));
    reconcile(this.node, items, (item) => this.#itemNode(item));
  }

  /** @param {Outgoing} item */
  #itemNode(item) {
    const drop = () => {
      this.#items = this.#items.filter((other) => other !== item);
      this.onChange();
    };
    const retry = () => {
      drop();
      this.send(item);
    };
    const text = h("span", { className: "text", dir: "auto" }, item.text);
    const state = h("small", "state", LABELS[item.status], item.reason && ` (${item.reason})`);
    const choices =
      (item.status === "refused" || item.status === "failed") &&
      h("div", "row", button("Retry", retry), button("Discard", drop));
    return h(
      "div",
      `message mine outgoing ${item.status}`,
      h("div", "bubble", text),
      state,
      choices,
    );
  }
}
