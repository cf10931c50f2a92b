// Sending a file: by button, paste, drop, camera or microphone.

import { all, exchange, Failed } from "./api.js";
import { button, describe, dialog, field, fill, form, h, input, notice, toast } from "./dom.js";
import { fileLabel, size, withSource } from "./file.js";
import { canWriteIn } from "./model.js";
import {
  identify,
  keepFile,
  MAX_CAPTION_BYTES,
  MAX_FILE_BYTES,
  withoutPosition,
} from "./pieces.js";
import { thumbnailOf } from "./thumbnail.js";
import { isTouch } from "./touch.js";
import { drafts, keepDraft, loadUnsent, newId } from "./unsent.js";

export const KEEP_LOCATION = "Tell them where it was taken";
/** Anything shorter is a slip of the finger. */
const SHORTEST_NOTE_MS = 300;

/**
 * A file that the user has chosen. Only this tab has it until `handOver` has ended.
 * @param {File} file
 * @param {AbortSignal} closed The user has given it up, unless it was queued first.
 */
function choice(file, closed) {
  const [id, { name, size: bytes }] = [newId(), file];
  const bar = h("progress", { max: bytes || 1, value: 0, hidden: true, ariaLabel: "Encrypted" });
  const keeps = h("input", { type: "checkbox" });
  const location = h("label", { className: "location", hidden: true }, keeps, KEEP_LOCATION);
  const problem = h("p", { className: "problem", role: "alert" });
  const props = { className: "file chosen", role: "group", ariaLabel: name };
  const node = h("div", props, fileLabel({ name, bytes }), location, problem, bar);
  const look = async () => {
    const { image, video } = await identify(file);
    const small = image || file.type.startsWith("video/") ? await thumbnailOf(file) : undefined;
    if (small) node.prepend(withSource(h("img", { alt: "" }), [small.jpeg], "image/jpeg"));
    location.hidden = image === null && !video;
    return { image, video, small };
  };
  const looked = look().catch(() => undefined);
  if (file.type.startsWith("audio/")) {
    node.prepend(withSource(h("audio", { controls: true }), [file], file.type));
  }

  const keep = async () => {
    const keepsLocation = keeps.checked;
    const { image, video, small } = (await looked) ?? (await look());
    /** @type {Blob} */
    let sent = file;
    if (image && !keepsLocation) sent = await exchange("remove_location", file);
    if (video && !keepsLocation) sent = await withoutPosition(file);
    if (small) await exchange({ keep: { id } }, small.jpeg);
    const hashes = await keepFile(id, sent, (value) => Object.assign(bar, { value }), closed);
    const info = { name, media_type: image || file.type, pixels: small?.pixels };
    return { info, bytes: sent.size, hashes };
  };
  /** @type {unknown} Once its message may be queued, its pieces must not change. */
  let kept;
  const forget = () => exchange({ forget: { id } }).catch(console.warn);
  /** @param {object} message */
  const queue = async (message) => {
    kept ??= await keep().catch((error) => forget().then(() => Promise.reject(error)));
    keeps.disabled = true;
    closed.throwIfAborted();
    await all({ queue: { ...message, id, file: kept } });
  };
  let handing = Promise.resolve();
  /** @type {(message: object) => Promise<boolean>} Says whether the device has it. */
  const handOver = async (message) => {
    fill(problem);
    bar.hidden = false;
    handing = queue(message);
    try {
      await handing;
      node.remove();
      return true;
    } catch (error) {
      bar.hidden = true;
      if (!closed.aborted) fill(problem, h("bdi", "", name), ` was not sent. ${describe(error)}`);
      return false;
    }
  };
  // The lock tells a browser's device that the pieces are not abandoned.
  const ended = new Promise((end) => closed.addEventListener("abort", end));
  navigator.locks.request(`file ${id}`, () => ended.then(() => handing).catch(forget));
  return { name, node, handOver };
}

/**
 * Asks before it sends. Each file is a message, and the first to go has the caption. One that fails
 * holds up no other.
 * @param {string} chat
 * @param {File[]} files
 * @param {() => void} onSend
 */
function offer(chat, files, onSend) {
  for (const { name } of files.filter((it) => it.size > MAX_FILE_BYTES)) {
    notice(h("bdi", "", name), ` is over ${size(MAX_FILE_BYTES)}. Split or compress it.`);
  }
  const open = new AbortController();
  const fitting = files.filter((it) => it.size <= MAX_FILE_BYTES);
  let left = fitting.map((file) => choice(file, open.signal));
  if (left.length === 0) return;
  const caption = input({ required: false, autofocus: !isTouch(), dir: "auto" });
  const stay = (/** @type {Event} */ event) => event.preventDefault();
  const sendAll = async () => {
    if (new Blob([caption.value]).size > MAX_CAPTION_BYTES) {
      throw new Failed(`The caption is over ${size(MAX_CAPTION_BYTES)}. Send it by itself.`);
    }
    addEventListener("beforeunload", stay);
    for (const it of left) {
      const reply_to = drafts.get(chat)?.reply_to;
      if (open.signal.aborted) break;
      if (!(await it.handOver({ chat, text: caption.value, reply_to }))) continue;
      left = left.filter((other) => other !== it);
      caption.value = "";
      const draft = drafts.get(chat);
      if (draft && reply_to) keepDraft(chat, { ...draft, reply_to: null });
      loadUnsent().then(onSend, () => {});
    }
  };
  /** @type {Promise<unknown> | undefined} The latest try. */
  let sending;
  const nameTheRest = () => {
    if (left.length > 0) notice("Not sent: ", h("bdi", "", left.map((it) => it.name).join(", ")));
  };
  const node = dialog(left.length === 1 ? "Send a file" : `Send ${left.length} files`, (close) => {
    const send = async () => {
      sending = sendAll().finally(() => removeEventListener("beforeunload", stay));
      await sending;
      if (left.length === 0) close();
    };
    return [form("Send", send, ...left.map((it) => it.node), field("Caption", caption))];
  });
  node.addEventListener("close", () => {
    open.abort();
    sending?.then(nameTheRest, nameTheRest);
  });
}

/** @param {(files: File[]) => void} onDone */
async function record(onDone) {
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true }).catch(() => {
    throw new Failed("There is no microphone, or this page may not use it.");
  });
  const [recorder, began] = [new MediaRecorder(stream), performance.now()];
  const clock = h("p", { role: "timer" }, "Recording: 0 s");
  /** @type {Blob[]} */
  const parts = [];
  recorder.ondataavailable = ({ data }) => {
    parts.push(data);
    fill(clock, `Recording: ${Math.round((performance.now() - began) / 1000)} s`);
  };
  const node = dialog("Voice note", () => [
    clock,
    button("Stop", () => recorder.stop(), "primary"),
  ]);
  node.addEventListener("close", () => {
    for (const track of stream.getTracks()) track.stop();
  });
  // It also stops if the microphone is taken away.
  recorder.onstop = () => {
    const isClosed = !node.open;
    node.close();
    if (performance.now() - began < SHORTEST_NOTE_MS || new Blob(parts).size === 0) {
      return isClosed || toast("Nothing was recorded.");
    }
    const type = parts[0]?.type.split(";")[0] || "audio/webm";
    const ending = type.replace("audio/", "").replace("mp4", "m4a");
    const keep = () => {
      offered?.remove();
      onDone([new File(parts, `voice-note.${ending}`, { type })]);
    };
    const offered = isClosed
      ? notice("Your voice note was not sent. ", button("Get it back", keep))
      : undefined;
    return isClosed || keep();
  };
  recorder.start(1000);
}

/**
 * Lets a chat's pane take files that are pasted or dropped, and returns the button for the other ways.
 * @param {string} chat
 * @param {HTMLElement} pane
 * @param {() => void} onSend
 */
export function attachButton(chat, pane, onSend) {
  const take = (/** @type {Iterable<File>} */ files) => offer(chat, [...files], onSend);
  /** @type {(event: Event, data: DataTransfer | null) => void} */
  const takeFrom = (event, data) => {
    if (!data?.files.length) return;
    event.preventDefault();
    if (canWriteIn(chat)) take(data.files);
  };
  pane.ondrop = (event) => takeFrom(event, event.dataTransfer);
  pane.ondragover = (event) => {
    if (event.dataTransfer?.types.includes("Files")) event.preventDefault();
  };
  pane.onpaste = (event) => {
    // Office programs put a picture of the copied text beside that text.
    const isText = ["text/plain", "text/html"].every((it) => event.clipboardData?.getData(it));
    if (!isText) takeFrom(event, event.clipboardData);
  };
  /** @param {Record<string, string>} attributes */
  const pick = (attributes) => {
    const picker = h("input", { type: "file", hidden: true });
    // One that is not in the page can be collected while the user chooses.
    pane.querySelector("[type=file]")?.remove();
    pane.append(picker);
    for (const [name, value] of Object.entries(attributes)) picker.setAttribute(name, value);
    picker.onchange = () => take(picker.files ?? []);
    picker.click();
  };
  const menu = () => {
    const sheet = dialog("Attach", (close) => {
      /** @type {(label: string, act: () => unknown) => HTMLElement} */
      const entry = (label, act) => {
        const choose = () => {
          close();
          return act();
        };
        return button(label, choose, "quiet");
      };
      return [
        entry("Choose files", () => pick({ multiple: "" })),
        isTouch() &&
          entry("Take a photo", () => pick({ accept: "image/*", capture: "environment" })),
        entry("Record a voice note", () => record(take)),
      ];
    });
    sheet.className = "sheet";
  };
  return Object.assign(button("+", menu, "attach"), { ariaLabel: "Attach", title: "Attach" });
}
