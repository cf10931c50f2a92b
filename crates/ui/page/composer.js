// The box to write in. All that it shows is its chat's draft.

import { amend } from "./api.js";
import { button, dialog, failedMeanwhile, fill, form, h } from "./dom.js";
import { drafts, keepDraft, NO_DRAFT, sendDraft } from "./unsent.js";

/** @typedef {import("./types").Draft} Draft */
/** @typedef {import("./types").Message} Message */

/** @param {Message} message */
function quoteOf({ id, seq, from, text = "" }) {
  return { id, seq, from, excerpt: text.slice(0, 120) };
}

/**
 * @param {string} name
 * @param {() => void} onSend
 * @param {(id: string) => string | undefined} textOf A message's text, if it is in the page.
 */
export function composer(name, onSend, textOf) {
  const box = h("textarea", { rows: 1, placeholder: "Message", ariaLabel: "Message", dir: "auto" });
  const context = h("div", "context");
  const node = h("form", "composer", context, box, h("button", "primary", "Send"));
  const draft = () => drafts.get(name) ?? NO_DRAFT;

  let drawn = "";
  const draw = () => {
    const { text, reply_to, edit } = draft();
    const value = edit ? edit[1] : text;
    if (box.value !== value) box.value = value;
    const about = edit ? edit[0] : reply_to;
    const label = edit ? "Editing" : `Replying to ${about?.from || "an earlier message"}`;
    const state = JSON.stringify([label, about]);
    if (state === drawn) return;
    drawn = state;
    const parts = about && [h("b", "", label), h("bdi", "preview", about.excerpt)];
    fill(context, ...(parts ? [...parts, button("Cancel", cancel, "quiet")] : []));
  };
  /** @param {Partial<Draft>} changes */
  const change = (changes) => {
    keepDraft(name, { ...draft(), ...changes });
    draw();
    box.focus();
  };
  const cancel = () => change(draft().edit ? { edit: null } : { reply_to: null });

  /** @type {Draft["edit"]} The latest edit that was sent, unless it has failed. */
  let sent = null;
  /** Whether the box holds the only copy of an edit. */
  const hasTypedEdit = () => {
    const { edit } = draft();
    if (!edit || (sent?.[0].id === edit[0].id && sent[1] === edit[1])) return false;
    return edit[1] !== textOf(edit[0].id);
  };
  /** @param {Partial<Draft>} changes */
  const replaceEdit = (changes) => {
    if (!hasTypedEdit()) return change(changes);
    const what = h("p", "", "You have changed a message, and have not sent the change.");
    dialog("Discard your edit?", (close) => {
      // The box can take the focus only once the dialog is closed.
      const discard = async () => {
        close();
        change(changes);
      };
      return [form("Discard", discard, what)];
    });
  };

  box.oninput = () => {
    const { edit } = draft();
    change(edit ? { edit: [edit[0], box.value] } : { text: box.value });
  };
  box.onkeydown = (event) => {
    if (event.key === "Escape") cancel();
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    node.requestSubmit();
  };
  node.onsubmit = (event) => {
    event.preventDefault();
    if (box.value.trim() === "") return;
    const { edit } = draft();
    if (edit) {
      const [{ id }, text] = edit;
      // The user may have gone on to another edit by the time that this one is saved.
      const saved = () => {
        const now = draft().edit;
        if (now?.[0].id === id && now[1] === text) change({ edit: null });
      };
      const failed = (/** @type {unknown} */ error) => {
        if (sent === edit) sent = null;
        failedMeanwhile("An edit", error);
      };
      sent = edit;
      amend("edit", { chat: name, id }, { text }).then(saved, failed);
      return;
    }
    sendDraft(name);
    box.focus();
    onSend();
  };
  draw();
  return {
    node,
    box,
    draw,
    reply: (/** @type {Message} */ message) =>
      replaceEdit({ reply_to: quoteOf(message), edit: null }),
    edit: (/** @type {Message} */ message) =>
      replaceEdit({ edit: [quoteOf(message), message.text ?? ""] }),
    rewrite: (/** @type {import("./types").Unsent} */ { text, reply_to }) =>
      change({
        text: [text, draft().text].filter(Boolean).join("\n"),
        reply_to,
        edit: hasTypedEdit() ? draft().edit : null,
      }),
  };
}
