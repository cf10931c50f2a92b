// A window on a conversation. However long that is, only a few hundred messages are in the page.

import { all } from "./api.js";
import { h, reconcile, toast } from "./dom.js";
import { messageNode, rows } from "./message.js";

/** @typedef {import("./types").Message} Message */

const STEP = 60;
const MOST = 300;
const LOAD_WITHIN_PX = 600;
const BOTTOM_PX = 40;

export class Timeline {
  /** @type {Message[]} */
  messages = [];
  #hasOlder = false;
  #hasNewer = false;
  #queue = Promise.resolve();
  #paging = false;

  /**
   * @param {string} chat
   * @param {import("./message.js").Actions} actions
   * @param {HTMLElement} tail What follows the newest message.
   * @param {() => void} onMove Called when the window or its scroll position has changed.
   */
  constructor(chat, actions, tail, onMove) {
    this.chat = chat;
    this.actions = actions;
    this.onMove = onMove;
    this.list = h("div", { role: "log", ariaLabel: "Messages" });
    this.node = h("div", { className: "timeline", tabIndex: -1 }, this.list, tail);
    this.node.onscroll = () => this.#scrolled();
    this.list.onkeydown = (event) => {
      const from = document.activeElement?.closest("article");
      const to = { ArrowUp: from?.previousElementSibling, ArrowDown: from?.nextElementSibling }[
        event.key
      ];
      if (!(to instanceof HTMLElement) || event.altKey) return;
      event.preventDefault();
      to.focus();
    };
  }

  /** Whether the newest message is in sight. */
  get atEnd() {
    return !this.#hasNewer && this.#below < BOTTOM_PX;
  }

  get #below() {
    return this.node.scrollHeight - this.node.scrollTop - this.node.clientHeight;
  }

  toEnd() {
    return this.#inTurn(() => this.#showEnd(true));
  }

  /** @param {number} seq */
  jump(seq) {
    return this.#inTurn(async () => {
      const [older, newer] = await Promise.all([
        this.#read({ before: seq, last: STEP }),
        this.#read({ after: seq - 1, first: STEP }),
      ]);
      [this.#hasOlder, this.#hasNewer] = [older.length === STEP, newer.length === STEP];
      this.#draw([...older, ...newer]);
      const target = /** @type {HTMLElement | undefined} */ (this.list.children[older.length]);
      target?.scrollIntoView({ block: "center" });
      target?.focus({ preventScroll: true });
    });
  }

  /** Reads the window again, for new messages and for changes to those in it. */
  refresh() {
    return this.#inTurn(async () => {
      const first = this.messages[0];
      if (this.atEnd || !first) return this.#showEnd(false);
      const most = Math.min(MOST, this.messages.length + STEP);
      const messages = await this.#read({ after: first.seq - 1, first: most });
      this.#hasNewer = messages.length === most;
      this.#draw(messages);
    });
  }

  /** @param {boolean} force Otherwise someone who has scrolled up meanwhile is left there. */
  async #showEnd(force) {
    const messages = await this.#read({ last: STEP });
    if (!force && !this.atEnd) {
      this.#hasNewer = true;
      return;
    }
    [this.#hasOlder, this.#hasNewer] = [messages.length === STEP, false];
    this.#draw(messages);
    this.node.scrollTop = this.node.scrollHeight;
  }

  #scrolled() {
    this.onMove();
    const older = this.#hasOlder && this.node.scrollTop < LOAD_WITHIN_PX;
    const newer = this.#hasNewer && this.#below < LOAD_WITHIN_PX;
    if (this.#paging || !(older || newer)) return;
    this.#paging = true;
    this.#inTurn(() => (older ? this.#older() : this.#newer())).finally(() => {
      this.#paging = false;
    });
  }

  async #older() {
    const older = await this.#read({ before: this.messages[0]?.seq, last: STEP });
    const messages = [...older, ...this.messages];
    this.#hasOlder = older.length === STEP;
    this.#hasNewer ||= messages.length > MOST;
    this.#draw(messages.slice(0, MOST));
  }

  async #newer() {
    const newer = await this.#read({ after: this.messages.at(-1)?.seq, first: STEP });
    const messages = [...this.messages, ...newer];
    this.#hasNewer = newer.length === STEP;
    this.#hasOlder ||= messages.length > MOST;
    this.#draw(messages.slice(-MOST));
  }

  /**
   * Redraws without moving what is in sight.
   * @param {Message[]} messages
   */
  #draw(messages) {
    const top = this.node.getBoundingClientRect().top;
    const nodes = () => /** @type {HTMLElement[]} */ ([...this.list.children]);
    const anchor = nodes().find((node) => node.getBoundingClientRect().bottom > top);
    const was = anchor?.getBoundingClientRect().bottom ?? 0;
    this.messages = messages;
    reconcile(this.list, rows(messages), (row) => messageNode(row, this.actions));
    const now = nodes().find((node) => node.dataset.key === anchor?.dataset.key);
    if (now) this.node.scrollTop += now.getBoundingClientRect().bottom - was;
  }

  /**
   * @param {{before?: number, after?: number, first?: number, last?: number}} range
   * @returns {Promise<Message[]>}
   */
  #read(range) {
    return all({ history: { chat: this.chat, ...range } });
  }

  /** @param {() => Promise<void>} work */
  #inTurn(work) {
    this.#queue = this.#queue.then(work).then(this.onMove).catch(toast);
    return this.#queue;
  }
}
