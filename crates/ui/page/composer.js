// The box to write in. All that it shows is its chat's draft.

import { Failed } from "./api.js";
import { button, dialog, fill, form, h, toast } from "./dom.js";
import { nameOffers } from "./mentions.js";
import { canWriteIn } from "./model.js";
import { isTouch } from "./touch.js";
import {
  drafts,
  droppedEdits,
  keepDraft,
  NO_DRAFT,
  sendDraft,
  takeBack,
  unsent,
} from "./unsent.js";

/** @typedef {import("./types").Draft} Draft */
/** @typedef {import("./types").Message} Message */

/** @param {Message} message */
function quoteOf({ id, seq, from, file, text = "" }) {
  return { id, seq, from, excerpt: [...(text || file?.name || "")].slice(0, 120).join("") };
}

/** @type {(draft: Draft, text: string) => Draft} */
const withText = (draft, text) => ({
  ...draft,
  text: [text, draft.text].filter(Boolean).join("\n"),
});

/** @type {Map<string, () => void>} How to close each chat's open offer. */
const offered = new Map();

/** Offers what was typed for messages that have been deleted. The device keeps it until the answer. */
export function offerDroppedEdits() {
  for (const [chat, close] of offered) if (!droppedEdits.has(chat)) close();
  for (const [chat, text] of droppedEdits) {
    if (offered.has(chat)) continue;
    const draft = () => drafts.get(chat) ?? NO_DRAFT;
    const node = dialog("The message that you were editing was deleted", (close) => {
      offered.set(chat, close);
      const keep = () => {
        keepDraft(chat, withText(draft(), text));
        close();
      };
      // The user may still be typing, and a space would press a button that had the focus.
      const typed = h("p", { className: "text", tabIndex: -1, autofocus: true }, text);
      return [typed, button("Keep this text as a draft", keep)];
    });
    node.addEventListener("close", () => {
      offered.delete(chat);
      if (droppedEdits.has(chat)) keepDraft(chat, draft());
    });
  }
}

/**
 * @param {string} name
 * @param {() => void} onSend
 * @param {(id: string) => Message | undefined} shown A message, if it is in the page.
 */
export function composer(name, onSend, shown) {
  const box = h("textarea", { rows: 1, placeholder: "Message", ariaLabel: "Message", dir: "auto" });
  const context = h("div", "context");
  const send = h("button", "primary", "Send");
  const clear = button("Discard the draft", () => change(NO_DRAFT));
  const offers = nameOffers(name, box);
  const node = h("form", "composer", offers.node, context, box, send, clear);
  const draft = () => drafts.get(name) ?? NO_DRAFT;

  let drawn = "";
  const draw = () => {
    const { text, reply_to, edit } = draft();
    const value = edit ? edit[1] : text;
    if (box.value !== value) box.value = value;
    // A draft that can no longer be sent can still be read, copied and discarded.
    clear.hidden = canWriteIn(name);
    send.hidden = box.readOnly = !clear.hidden;
    node.hidden = box.readOnly && !value && !text;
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
  const cancel = () => (draft().edit ? replaceEdit({ edit: null }) : change({ reply_to: null }));

  /** Whether the box holds the only copy of an edit. */
  const hasTypedEdit = () => draft().edit !== null && draft().is_edit_typed === true;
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

  /** @param {import("./types").Unsent} item */
  const rewrite = (item) => {
    if (hasTypedEdit()) throw new Failed("First send or cancel the edit that is in the box.");
    const { text, reply_to, edit } = item;
    return takeBack(item, () =>
      change(
        edit
          ? { edit: [edit, text], is_edit_typed: text !== shown(edit.id)?.text }
          : { ...withText(draft(), text), reply_to, edit },
      ),
    );
  };

  box.oninput = () => {
    const { edit } = draft();
    const is_edit_typed = edit !== null && box.value !== shown(edit[0].id)?.text;
    change(edit ? { edit: [edit[0], box.value], is_edit_typed } : { text: box.value });
  };
  box.onkeydown = (event) => {
    if (event.isComposing) return;
    if (event.key === "Escape") cancel();
    else if (event.key === "Enter" && !event.shiftKey && !isTouch()) node.requestSubmit();
    else return;
    event.preventDefault();
  };
  // The keyboard would close and open again if the button took the focus.
  send.onmousedown = (event) => event.preventDefault();
  node.onsubmit = (event) => {
    event.preventDefault();
    if (box.readOnly) return;
    const { edit } = draft();
    // An edit that waits may be what the user means to take back.
    const hasWaiting = unsent().some((it) => it.edit?.id === edit?.[0].id);
    if (edit && !hasTypedEdit() && !hasWaiting) return cancel();
    if (box.value.trim() === "" && !(edit && shown(edit[0].id)?.file)) {
      return void (edit && toast("A message can't be empty. You can delete it instead."));
    }
    sendDraft(name);
    offers.close();
    box.focus();
    if (!edit) onSend();
  };
  draw();
  return {
    node,
    box,
    draw,
    rewrite,
    reply: (/** @type {Message} */ message) =>
      replaceEdit({ reply_to: quoteOf(message), edit: null }),
    edit: (/** @type {Message} */ message) =>
      replaceEdit({ edit: [quoteOf(message), message.text ?? ""], is_edit_typed: false }),
  };
}
