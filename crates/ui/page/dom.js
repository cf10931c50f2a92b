// Building blocks. Text only ever enters the page as text nodes.

import { DiskFailed, hasFailed, NoAnswer } from "./api.js";
import { noteStorage } from "./storage.js";

/** @typedef {Node | string | false | null | undefined} Child */

const READ_AGAIN_MS = 2000;
const TOAST_MS = 6000;
const LETTERS = new Intl.Segmenter();

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Partial<HTMLElementTagNameMap[Tag]>} props A class name, or properties.
 * @param {...Child} children
 */
export function h(tag, props, ...children) {
  const node = document.createElement(tag);
  // A browser writes any other field to its disk in the clear, in order to restore the tab.
  if (tag === "input" || tag === "textarea") node.setAttribute("autocomplete", "off");
  Object.assign(node, typeof props === "string" ? { className: props } : props);
  fill(node, ...children);
  return node;
}

/**
 * @param {Element} node
 * @param {...Child} children
 */
export function fill(node, ...children) {
  const shown = children.flatMap((child) => (child ? [child] : []));
  node.replaceChildren(...shown.map((it) => (typeof it === "string" ? inOrder(it) : it)));
}

/**
 * A text without the controls that could make it read as another.
 * @param {string} text
 */
export function inOrder(text) {
  return text.replace(/[\u202a-\u202e\u2066-\u2069]/g, "");
}

/**
 * Redraws a list, keeping the nodes whose data is unchanged, and with them focus and selection.
 * @template T
 * @param {HTMLElement} parent
 * @param {T[]} items
 * @param {(item: T) => HTMLElement} draw
 */
export function reconcile(parent, items, draw) {
  const children = /** @type {HTMLElement[]} */ ([...parent.children]);
  const old = new Map(children.map((node) => [drawnFrom.get(node), node]));
  const focused = children.find((node) => node.contains(document.activeElement))?.dataset.key;
  const nodes = items.map((item) => {
    const data = JSON.stringify(item);
    const node = old.get(data) ?? draw(item);
    old.delete(data);
    drawnFrom.set(node, data);
    return node;
  });
  const kept = new Set(nodes);
  for (const node of children) if (!kept.has(node)) node.remove();
  let next = parent.firstElementChild;
  for (const node of nodes) {
    if (node === next) next = node.nextElementSibling;
    else parent.insertBefore(node, next);
  }
  if (focused !== undefined && !parent.contains(document.activeElement)) {
    nodes.find((node) => node.dataset.key === focused)?.focus({ preventScroll: true });
  }
}

/** @type {WeakMap<HTMLElement, string>} */
const drawnFrom = new WeakMap();

/**
 * Wraps the page's own reading so that calls never overlap: those made meanwhile become one more run.
 * @param {() => Promise<void>} work
 */
export function coalesce(work) {
  let running = Promise.resolve();
  let queued = false;
  let timer = 0;
  const run = () => {
    if (!queued) {
      queued = true;
      running = running.then(() => {
        queued = false;
        clearTimeout(timer);
        return work().catch((problem) => {
          timer = readAgain(problem, run);
        });
      });
    }
    return running;
  };
  return run;
}

/**
 * Deals with a failure of the page's own reading. Its words for a missing answer would be taken
 * for the fate of the user's last action, so that is only tried again. Returns the timer.
 * @param {unknown} problem
 * @param {() => unknown} again
 */
export function readAgain(problem, again) {
  if (problem instanceof DiskFailed) noteStorage(describe(problem));
  else if (!(problem instanceof NoAnswer)) toast(problem);
  const mayPass = problem instanceof NoAnswer || problem instanceof DiskFailed;
  return mayPass ? window.setTimeout(again, READ_AGAIN_MS) : 0;
}

/**
 * Reads what the page can't start without.
 * @template T
 * @param {() => Promise<T>} read
 * @returns {Promise<T>}
 */
export function insist(read) {
  return read().catch(
    (problem) =>
      new Promise((done, fail) => readAgain(problem, () => done(insist(read))) || fail(problem)),
  );
}

/** @param {unknown} problem */
export function describe(problem) {
  const text = problem instanceof Error ? problem.message : String(problem);
  return text.charAt(0).toUpperCase() + text.slice(1);
}

const toasts = globalThis.document?.getElementById("toasts");

/** A dialog covers everything outside it, and lets nothing there be pressed or announced. */
function raiseToasts() {
  const top = [...document.querySelectorAll("dialog[open]")].at(-1) ?? document.body;
  if (toasts && toasts.parentNode !== top) top.prepend(toasts);
}

/** Whether the user can't see the pane, because the tab is hidden or a dialog is open. */
export function isCovered() {
  return document.hidden || document.querySelector("dialog[open]") !== null;
}

/** @param {HTMLElement} node */
function addToast(node) {
  [...(toasts?.children ?? [])].find((it) => it.textContent === node.textContent)?.remove();
  toasts?.append(node);
  return node;
}

/** @param {unknown} message */
export function toast(message) {
  const node = addToast(h("div", "toast", describe(message)));
  inSight().then(() => setTimeout(() => node.remove(), TOAST_MS));
}

/** Waits until the tab is not hidden. */
export async function inSight() {
  while (document.hidden) {
    await new Promise((done) =>
      document.addEventListener("visibilitychange", done, { once: true }),
    );
  }
}

/**
 * Tells how an action ended. It stays until it is dismissed.
 * @param {...Child} words
 */
export function notice(...words) {
  const node = h("div", "toast lasting", h("span", "", ...words));
  node.append(button("Dismiss", () => node.remove()));
  return addToast(node);
}

/**
 * @param {string} action
 * @param {unknown} problem
 * @returns {HTMLElement}
 */
function tellOfFailure(action, problem) {
  const fate = hasFailed(problem) ? "failed" : "was not confirmed";
  const node = notice(h("bdi", "", `“${action}”`), ` ${fate}. ${describe(problem)}`);
  if (problem instanceof Error) failures.set(problem, () => node.remove());
  return node;
}

/** @type {WeakMap<object, () => void>} What takes each failure off the page. */
const failures = new WeakMap();

/**
 * For an action that has turned out to be done.
 * @param {Error} problem
 */
export function takeBack(problem) {
  failures.get(problem)?.();
}

/**
 * @param {string} label
 * @param {() => unknown} act
 * @param {string} [className]
 */
export function button(label, act, className = "") {
  const node = h("button", { type: "button", className }, label);
  /** @type {HTMLElement | undefined} */
  let failure;
  node.onclick = async () => {
    if (node.ariaBusy) return;
    node.ariaBusy = "true";
    failure?.remove();
    await (async () => act())().catch((error) => {
      failure = tellOfFailure(node.ariaLabel ?? label, error);
    });
    node.ariaBusy = null;
  };
  return node;
}

/**
 * @param {string} text
 * @param {string} [label]
 * @param {string} [className]
 */
export function copyButton(text, label = "Copy", className = "") {
  return button(
    label,
    () => navigator.clipboard.writeText(text).then(() => toast("Copied.")),
    className,
  );
}

/**
 * Words for screen readers alone.
 * @param {string} text
 */
export function spoken(text) {
  const node = h("span", "spoken");
  // As generated content, they stay out of what the user selects and copies.
  node.dataset.words = text;
  return node;
}

/**
 * @param {string} label
 * @param {HTMLElement} input
 * @param {string} [hint]
 */
export function field(label, input, hint) {
  return h(
    "div",
    "field",
    h("label", "", h("span", "", label), input),
    hint && h("small", "", hint),
  );
}

/** @param {Partial<HTMLInputElement>} [props] */
export function input(props) {
  const plain = { required: true, spellcheck: false, autocapitalize: "off" };
  return h("input", { ...plain, ...props });
}

/** A box for recovery shares, kept from spelling services. */
export function sharesInput() {
  return h("textarea", { required: true, rows: 6, spellcheck: false, autocapitalize: "off" });
}

/**
 * A form that shows its own errors, also if it has been closed or left by then.
 * @param {string} label
 * @param {() => Promise<unknown>} act
 * @param {...Child} children
 */
export function form(label, act, ...children) {
  const problem = h("p", { className: "problem", role: "alert" });
  const submit = h("button", "primary", label);
  const node = h("form", "stack", ...children, problem, submit);
  node.onsubmit = async (event) => {
    event.preventDefault();
    if (submit.ariaBusy) return;
    submit.ariaBusy = "true";
    fill(problem);
    const place = node.closest("dialog, section[aria-label]")?.ariaLabel ?? label;
    await act().catch((error) => {
      if (!node.checkVisibility()) return tellOfFailure(place.replace(/\?$/, ""), error);
      fill(problem, describe(error));
      if (!(error instanceof Error)) return;
      failures.set(error, () => node.closest("dialog")?.close() ?? fill(problem));
    });
    submit.ariaBusy = null;
  };
  return node;
}

/**
 * @param {string} title
 * @param {(close: () => void) => Child[]} content
 */
export function dialog(title, content) {
  const node = h("dialog", { ariaLabel: title, onclose: () => node.remove() });
  const close = () => node.close();
  fill(node, h("h2", "", title), ...content(close), button("Close", close, "quiet close"));
  document.body.append(node);
  node.showModal();
  raiseToasts();
  node.addEventListener("close", () => {
    raiseToasts();
    document.dispatchEvent(new Event("dialogclose"));
  });
  return node;
}

/**
 * A dialog with one form, which closes when that succeeds. Closing it sooner takes nothing back.
 * @param {string} title
 * @param {string} label
 * @param {() => Promise<unknown>} act
 * @param {...Child} children
 */
export function ask(title, label, act, ...children) {
  const node = dialog(title, (close) => [form(label, () => act().then(close), ...children)]);
  node.addEventListener("close", () => {
    if (node.querySelector("form > .primary[aria-busy]")) toast("That had begun, and goes on.");
  });
  return node;
}

/**
 * @param {string} title
 * @param {boolean} [group]
 */
export function avatar(title, group = false) {
  const letters = Array.from(LETTERS.segment(title.replace(/^@/, "")), (it) => it.segment);
  const hue = letters.reduce((sum, letter) => (sum * 47 + (letter.codePointAt(0) ?? 0)) % 360, 0);
  const className = group ? "avatar group" : "avatar";
  const node = h("span", { className, ariaHidden: "true" }, letters[0]?.toUpperCase());
  node.style.setProperty("--hue", String(hue));
  return node;
}

/**
 * A key as shortcuts name it. Under a layout of another script, that is the Latin letter in its place.
 * @param {KeyboardEvent} event
 */
export function shortcut({ key, code }) {
  if (key.length > 1) return key;
  const isOtherScript = /[^\p{ASCII}\p{Script=Latin}]/u.test(key) && code.startsWith("Key");
  return (isOtherScript ? code.slice(3) : key).toLowerCase();
}

/**
 * Text as a search compares it, without its case and its accents.
 * @param {string} text
 */
export function folded(text) {
  const bare = text.normalize("NFKD").replace(/[\u0300-\u036f]/g, "");
  return bare.normalize("NFC").toLowerCase().toUpperCase();
}

/**
 * @param {string} name
 * @param {string | Blob} contents
 */
export function download(name, contents, type = "text/plain") {
  const href = URL.createObjectURL(new Blob([contents], { type }));
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
