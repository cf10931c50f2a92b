// A window on a conversation. However long that is, only a few hundred messages are in the page.

import { all } from "./api.js";
import { h, isCovered, readAgain, reconcile } from "./dom.js";
import { changesNode, messageNode, place, rows } from "./message.js";
import { canWriteIn, chatNamed, loadChats, model } from "./model.js";

/** @typedef {import("./types").Message} Message */

const STEP = 60;
const MOST = 300;
const LOAD_WITHIN_PX = 600;
const BOTTOM_PX = 40;

export class Timeline {
  /** @type {Message[]} */
  messages = [];
  /** @type {import("./types").GroupChange[]} */
  #changes = [];
  /** The earliest place that the window has reached. An old group's log is long. */
  #changesFrom = Infinity;
  /** The changes of members since the newest message. */
  #lastChanges = h("div", "");
  #hasOlder = false;
  #hasNewer = false;
  #queue = Promise.resolve();
  #retry = 0;
  #paging = false;
  /** While it opens, the end may be drawn only to be measured. */
  #opening = false;
  /** Whether the window was at its end when it last moved, and so should stay there. */
  #follows = true;
  #top = 0;
  /** The first message in sight at the last look, if only the user has moved the window since. */
  #seenFrom = Infinity;
  /** The first message that has come to the window, and that no one has had a look at. */
  #arrived = Infinity;
  /** @type {number | null} The message that the line for new ones is drawn above. */
  #firstNew;

  /**
   * @param {string} chat
   * @param {import("./message.js").Actions} actions
   * @param {{node: HTMLElement, draw(shown: Message[]): void}} tail What follows the newest message.
   * @param {() => void} onMove Called when the window or its scroll position has changed.
   */
  constructor(chat, actions, tail, onMove) {
    this.chat = chat;
    this.actions = actions;
    this.tail = tail;
    this.onMove = onMove;
    this.#firstNew = chatNamed(chat)?.first_unread ?? null;
    this.list = h("div", { role: "log", ariaLabel: "Messages" });
    this.node = h(
      "div",
      { className: "timeline", tabIndex: -1 },
      this.list,
      this.#lastChanges,
      tail.node,
    );
    const sizes = new ResizeObserver(() => {
      if (this.#follows) this.node.scrollTop = this.node.scrollHeight;
    });
    for (const node of [this.node, ...this.node.children]) sizes.observe(node);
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
    return !this.#opening && !this.#hasNewer && this.#follows;
  }

  /**
   * The messages that are in sight, up to the last one whose end is, and those that the user has
   * scrolled past since the last look.
   * @returns {{from: number, seq: number} | undefined}
   */
  seen() {
    if (this.#opening || isCovered()) return undefined;
    const { top, bottom } = this.node.getBoundingClientRect();
    const ends = [...this.list.children].map((it) => it.getBoundingClientRect().bottom);
    const first = this.messages[ends.findIndex((end) => end > top)];
    const last = this.messages[ends.findLastIndex((end) => this.atEnd || end <= bottom)];
    const from = Math.min(this.#seenFrom, first?.seq ?? Infinity);
    [this.#seenFrom, this.#arrived] = [first?.seq ?? Infinity, Infinity];
    return last && from <= last.seq ? { from, seq: last.seq } : undefined;
  }

  get #below() {
    return this.node.scrollHeight - this.node.scrollTop - this.node.clientHeight;
  }

  /** Shows the end, or the first unread message if the end would hide it. */
  open() {
    return this.#inTurn(async () => {
      [this.#opening, this.#arrived] = [true, 0];
      try {
        await this.#showNew(await this.#read({ last: STEP }), model.isCatchingUp);
      } finally {
        this.#opening = false;
      }
    });
  }

  /**
   * Shows the end, unless that would hide an unread message that has arrived. Older ones don't count,
   * since the user has chosen to go past them.
   * @param {Message[]} messages The last ones.
   * @param {boolean} mayHaveNews Whether messages may have come since the chats were listed.
   */
  async #showNew(messages, mayHaveNews) {
    const wasAtEnd = this.atEnd;
    if (mayHaveNews) await loadChats();
    if (wasAtEnd && !this.atEnd) return this.#stayBehind();
    const unread = chatNamed(this.chat)?.first_unread ?? null;
    const first = Math.max(unread ?? Infinity, this.#arrived);
    const isAway = this.#opening || isCovered() || model.isCatchingUp;
    if (isAway) this.#firstNew = unread ?? this.#firstNew;
    this.#drawEnd(messages);
    const at = messages.findIndex((it) => it.seq >= first);
    const top = this.list.children[at]?.getBoundingClientRect().top ?? Infinity;
    const isBefore = this.#hasOlder && first < (messages[0]?.seq ?? 0);
    const isAbove = top < this.node.getBoundingClientRect().top;
    // Someone who reads along sees the end of one long message.
    if (!isBefore && !(isAbove && (isAway || at < messages.length - 1))) return;
    [this.#opening, this.#firstNew] = [true, unread];
    try {
      await this.#showAround(first);
    } finally {
      this.#opening = false;
    }
  }

  /** Someone who has scrolled up meanwhile is left there. */
  #stayBehind() {
    this.#hasNewer = true;
  }

  drawTail() {
    this.tail.draw(this.messages);
  }

  /** What lies before the end stays unread. */
  toEnd() {
    return this.#inTurn(() => this.#showEnd());
  }

  /** The user has said that all before the end counts as read. */
  skipToEnd() {
    return this.#inTurn(async () => {
      await this.#showEnd();
      this.#seenFrom = 0;
    });
  }

  /** @param {number} seq */
  jump(seq) {
    return this.#inTurn(async () => (await this.#showAround(seq))?.focus({ preventScroll: true }));
  }

  /** @param {number} seq */
  async #showAround(seq) {
    const [older, newer] = await Promise.all([
      this.#read({ before: seq, last: STEP }),
      this.#read({ after: seq - 1, first: STEP }),
    ]);
    [this.#hasOlder, this.#hasNewer] = [older.length === STEP, newer.length === STEP];
    this.#seenFrom = Infinity;
    this.#draw([...older, ...newer]);
    const target = /** @type {HTMLElement | undefined} */ (this.list.children[older.length]);
    target?.scrollIntoView({
      block: target.offsetHeight > this.node.clientHeight ? "start" : "center",
    });
    this.#measure();
    return target;
  }

  /** Reads the window again, for new messages and for changes to those in it. */
  refresh() {
    return this.#inTurn(async () => {
      const first = this.messages[0];
      if (isCovered()) this.#firstNew = chatNamed(this.chat)?.first_unread ?? null;
      if (this.atEnd || !first) return this.#follow();
      const most = Math.min(MOST, this.messages.length + STEP);
      const messages = await this.#read({ after: first.seq - 1, first: most });
      this.#hasNewer = messages.length === most;
      // An unblocking can put messages among those that were in sight, and past them.
      this.#seenFrom = Infinity;
      this.#draw(messages);
    });
  }

  async #follow() {
    const messages = await this.#read({ last: STEP });
    if (!this.atEnd) return this.#stayBehind();
    const [known, end] = [
      new Set(this.messages.map((it) => it.seq)),
      this.messages.at(-1)?.seq ?? 0,
    ];
    const from = this.#hasOlder ? (this.messages[0]?.seq ?? 0) : 0;
    const isNew = (/** @type {Message} */ it) => it.seq > from && !known.has(it.seq);
    const news = messages.filter((it) => isNew(it) && it.from !== model.me.name);
    const skipsSome = messages.length === STEP && (messages[0]?.seq ?? 0) > end;
    this.#arrived = Math.min(this.#arrived, skipsSome ? end + 1 : (news[0]?.seq ?? Infinity));
    const isMoreThanLast = this.#arrived < (messages.at(-1)?.seq ?? 0);
    await this.#showNew(messages, isMoreThanLast || isCovered() || model.isCatchingUp);
  }

  async #showEnd() {
    this.#drawEnd(await this.#read({ last: STEP }));
    this.#arrived = Infinity;
  }

  /** @param {Message[]} messages The last ones. */
  #drawEnd(messages) {
    [this.#hasOlder, this.#hasNewer] = [messages.length === STEP, false];
    this.#seenFrom = Infinity;
    this.#draw(messages);
    this.node.scrollTop = this.node.scrollHeight;
    this.#measure();
  }

  #measure() {
    this.#follows = !this.#hasNewer && this.#below < BOTTOM_PX;
    this.#top = this.node.scrollTop;
  }

  #scrolled() {
    // What grows below is no reason to stop following. Only scrolling up is.
    if (!this.#follows || this.node.scrollTop < this.#top) this.#measure();
    else this.#top = this.node.scrollTop;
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
    const newest = messages.at(-1);
    const isAnswered = newest?.from === model.me.name && newest.seq > (this.#firstNew ?? 0);
    if (isAnswered && !chatNamed(this.chat)?.unread) this.#firstNew = null;
    const from = this.#hasOlder ? place(messages[0]) : 0;
    const changes = this.#changes.filter((change) => change.seq > from);
    const last = changes.filter((change) => !this.#hasNewer && change.seq > place(newest));
    reconcile(this.#lastChanges, [last], changesNode);
    const drawn = rows(messages, changes, this.#firstNew, canWriteIn(this.chat));
    reconcile(this.list, drawn, (row) => messageNode(row, this.actions));
    this.drawTail();
    const now = nodes().find((node) => node.dataset.key === anchor?.dataset.key);
    if (now) this.node.scrollTop += now.getBoundingClientRect().bottom - was;
  }

  /**
   * @param {{before?: number, after?: number, first?: number, last?: number}} range
   * @returns {Promise<Message[]>}
   */
  async #read(range) {
    const { chat } = this;
    /** @type {Message[]} */
    const messages = await all({ history: { chat, ...range } });
    if (chatNamed(chat)?.group)
      await this.#readChanges(messages.length < STEP ? 0 : place(messages[0]));
    return messages;
  }

  /** @param {number} after */
  async #readChanges(after) {
    const from = Math.min(after, this.#changesFrom);
    this.#changesFrom = from;
    /** @type {import("./types").GroupChange[]} */
    const changes = await all({ group: { log: { chat: this.chat, after: from } } });
    if (from === this.#changesFrom) this.#changes = changes;
  }

  /** @param {() => Promise<void>} work */
  #inTurn(work) {
    const failed = (/** @type {unknown} */ problem) => {
      clearTimeout(this.#retry);
      this.#retry = readAgain(problem, () => this.node.isConnected && this.#inTurn(work));
    };
    this.#queue = this.#queue.then(work).then(this.onMove).catch(failed);
    return this.#queue;
  }
}
