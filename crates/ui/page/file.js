// How a message's file looks, and how it is shown, played and saved.

import { exchange, Failed, inLane } from "./api.js";
import { button, dialog, download, fill, h } from "./dom.js";
import { closeWith } from "./model.js";
import { reader } from "./pieces.js";

/** @typedef {import("./types").ShownFile} ShownFile */

/**
 * A file's address has this page's origin, so a document there could use the device. The browser is
 * therefore told no type but these, none of which can hold a script.
 */
const HARMLESS =
  /^(image\/(jpeg|png|gif|webp|avif)|audio\/(x-)?(aac|flac|m4a|mp4|mpeg|ogg|opus|wav|webm)|video\/(mp4|ogg|quicktime|webm))$/;
const ANY_TYPE = "application/octet-stream";
const MAX_THUMBNAIL_PIXELS = 1024;
const THUMBNAIL_PAUSES_MS = [250, 1000, 4000, 16_000];
const MAX_VIEWS = 400;

/** @type {Map<string, HTMLElement>} So that a reaction or an edit drops nothing that has been fetched. */
const views = new Map();
const addresses = new FinalizationRegistry(URL.revokeObjectURL);
addEventListener("hashchange", () => views.clear());

/** @param {Event} event */
function pauseOthers({ target }) {
  for (const player of document.querySelectorAll("audio, video")) {
    // A camera's picture makes no sound.
    if (player !== target && player instanceof HTMLMediaElement && !player.srcObject)
      player.pause();
  }
}
addEventListener("play", pauseOthers, { capture: true });

/**
 * @template {HTMLImageElement | HTMLMediaElement} T
 * @param {T} node
 * @param {Blob[]} parts
 * @param {string} type
 */
export function withSource(node, parts, type) {
  node.src = URL.createObjectURL(new Blob(parts, { type: HARMLESS.test(type) ? type : ANY_TYPE }));
  addresses.register(node, node.src);
  return node;
}

/** @param {number} bytes */
export function size(bytes) {
  if (bytes < 1024) return `${bytes} B`;
  return bytes < 1 << 20 ? `${bytes >> 10} KiB` : `${(bytes / (1 << 20)).toFixed(1)} MiB`;
}

/** @param {{name: string, bytes: number}} file */
export function fileLabel({ name, bytes }) {
  return h("div", "label", h("bdi", "name", name), h("small", "", size(bytes)));
}

/**
 * @param {ShownFile} file
 * @param {(index: number | null) => Promise<Blob>} readPiece With no index, it reads the thumbnail.
 * @param {(viewer: HTMLDialogElement) => void} [onShow]
 */
function draw(file, readPiece, onShow) {
  const { name, type, bytes, pixels } = file;
  const kind = HARMLESS.test(type) ? type.split("/")[0] : "";
  const bar = h("progress", { max: bytes || 1, value: 0, hidden: true, ariaLabel: "Downloaded" });
  const readAll = reader(bytes, readPiece, (value) => Object.assign(bar, { value }));
  const read = () => {
    bar.hidden = false;
    return readAll().finally(() => Object.assign(bar, { hidden: true }));
  };
  const save = async () => download(name, new Blob(await read()), ANY_TYPE);
  const unfit = "This browser cannot show it. Save it, and open it with another program.";
  const show = async () => {
    const image = withSource(h("img", { alt: name }), await read(), type);
    await new Promise((onload, fail) =>
      Object.assign(image, { onload, onerror: () => fail(new Failed(unfit)) }),
    );
    const enlarge = button("Enlarge", () => {
      fill(enlarge, image.classList.toggle("enlarged") ? "Fit" : "Enlarge");
    });
    image.onclick = () => enlarge.click();
    const viewer = dialog(name, () => [image, h("div", "row", button("Save", save), enlarge)]);
    viewer.className = "viewer";
    onShow?.(viewer);
  };
  const place = h("div", "media");
  const play = async () => {
    const player = h(kind === "video" ? "video" : "audio", { controls: true, ariaLabel: name });
    player.setAttribute("playsinline", "");
    player.onerror = () => fill(place, h("small", { role: "alert" }, unfit));
    fill(place, withSource(player, await read(), type));
    player.play().catch(() => {});
  };
  if (kind) {
    const verb = kind === "image" ? "Show" : "Play";
    const opener = button("", kind === "image" ? show : play, `opener ${kind}`);
    opener.ariaLabel = `${verb} ${name}`;
    fill(opener, h("span", "", kind === "image" ? verb : `▶ ${verb}`));
    fill(place, opener);
    if (pixels) {
      // Its room is set aside at once, so that nothing moves when it comes.
      const ratio = Math.min(3, Math.max(0.75, pixels[0] / pixels[1]));
      place.style.setProperty("aspect-ratio", String(ratio));
      const put = (/** @type {Blob} */ jpeg) => {
        const thumbnail = h("img", { alt: "", hidden: true });
        // A few bytes can claim enough pixels to fill the memory. A hidden image is not decoded.
        thumbnail.onload = () => {
          if (Math.max(thumbnail.naturalWidth, thumbnail.naturalHeight) > MAX_THUMBNAIL_PIXELS)
            thumbnail.remove();
          else thumbnail.hidden = false;
        };
        opener.prepend(withSource(thumbnail, [jpeg], "image/jpeg"));
      };
      // The view is kept, so a device that fails to answer once must be asked again.
      const ask = (/** @type {number[]} */ [pause, ...rest]) =>
        void readPiece(null).then(put, () => pause && setTimeout(ask, pause, rest));
      ask(THUMBNAIL_PAUSES_MS);
    }
  }
  const saver = Object.assign(button("Save", save, "quiet"), { ariaLabel: `Save ${name}` });
  return h("div", "file", kind && place, h("div", "line", fileLabel(file), saver), bar);
}

/**
 * @param {string} key
 * @param {() => HTMLElement} make
 */
function view(key, make) {
  const node = views.get(key) ?? make();
  views.delete(key);
  views.set(key, node);
  for (const old of views.keys()) {
    if (views.size <= MAX_VIEWS) break;
    views.delete(old);
  }
  return node;
}

/**
 * Nothing but the thumbnail, which is in the message, is fetched until the user asks.
 * @param {import("./types").Message} message
 */
export function fileNode({ chat, seq, id, file }) {
  const key = `${chat} ${seq} ${id}`;
  if (!file) return void views.delete(key);
  const readPiece = (/** @type {number | null} */ index) => {
    const fetchIt = () => exchange({ fetch: { chat, at: { seq, id }, index } });
    return index === null ? fetchIt() : inLane("save", fetchIt);
  };
  return view(key, () => draw(file, readPiece, (viewer) => closeWith({ chat, seq, id }, viewer)));
}

/** @param {import("./types").Unsent} item */
export function waitingFileNode({ id, file }) {
  return file && view(id, () => draw(file, (index) => exchange({ kept: { id, index } })));
}
