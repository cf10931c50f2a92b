// Display names and pictures. Anyone can choose any name, so none is ever shown without its `@name`.

import { Failed, one } from "./api.js";
import { ask, avatar, field, h, input } from "./dom.js";
import { withSource } from "./file.js";
import { loadChats, model } from "./model.js";
import { pictureOf } from "./thumbnail.js";

const MAX_PIXELS = 256;
const MOST_KEPT = 2000;

/** @type {Map<string, Promise<Blob>>} By their ids. */
const pictures = new Map();

/**
 * @param {string} name
 * @param {string} id
 */
function pictureBlob(name, id) {
  const read = async () => {
    const { jpeg } = await one({ profile: { picture: { name } } });
    return new Blob([Uint8Array.from(atob(jpeg), (letter) => letter.charCodeAt(0))]);
  };
  const blob = pictures.get(id) ?? read();
  if (pictures.size >= MOST_KEPT) pictures.clear();
  pictures.set(id, blob);
  return blob;
}

/** @param {HTMLElement} node */
function addPicture(node) {
  const { name = "", picture = "" } = node.dataset;
  const put = (/** @type {Blob} */ jpeg) => {
    const image = withSource(h("img", { alt: "" }), [jpeg], "image/jpeg");
    // A few bytes can claim enough pixels to fill the memory. They are decoded only once shown.
    image.onload = () => {
      if (Math.max(image.naturalWidth, image.naturalHeight) <= MAX_PIXELS)
        node.replaceChildren(image);
    };
  };
  pictureBlob(name, picture).then(put, () => pictures.delete(picture));
}

/** A long list reads only the pictures that come into sight. */
const sight = new IntersectionObserver((seen) => {
  for (const { target } of seen.filter((it) => it.isIntersecting)) {
    sight.unobserve(target);
    addPicture(/** @type {HTMLElement} */ (target));
  }
});

/** @param {string} name With or without its `@`. */
export function profileOf(name) {
  return model.profiles.get(name.replace(/^@/, ""));
}

/**
 * Someone's picture, or their initial until it has been read.
 * @param {string} name
 */
export function face(name) {
  const { display_name, picture } = profileOf(name) ?? {};
  const node = avatar(display_name ?? name);
  if (picture) {
    Object.assign(node.dataset, { name, picture });
    sight.observe(node);
  }
  return node;
}

/**
 * Someone's `@name`, and then their display name. That gives way first if room is short.
 * It is quoted, so that it can't pass for a word of the page's own, such as "admin".
 * @param {string} name
 * @param {string | null} [displayName]
 */
export function called(name, displayName) {
  const handle = name.replace(/^@?/, "@");
  if (!displayName) return handle;
  return h(
    "span",
    { className: "called", dir: "ltr" },
    h("span", "handle", handle),
    " ",
    h("bdi", "display-name", h("q", "", displayName)),
  );
}

/** @param {Blob} file */
async function encoded(file) {
  const jpeg = await pictureOf(file);
  if (!jpeg) throw new Failed("This browser cannot read that image. Try a JPEG or a PNG.");
  return btoa(String.fromCharCode(...new Uint8Array(await jpeg.arrayBuffer())));
}

export function editProfile() {
  const own = profileOf(model.me.name);
  const before = own?.display_name ?? "";
  const name = input({ value: before, required: false, dir: "auto", autocapitalize: "words" });
  const file = input({ type: "file", accept: "image/*", required: false });
  const removes = h("input", { type: "checkbox" });
  const act = async () => {
    const chosen = file.files?.[0];
    if (chosen && removes.checked) throw new Failed("Choose a picture or remove yours, not both.");
    const [jpeg, no_picture] = [chosen && (await encoded(chosen)), removes.checked];
    await one({
      profile: { set: { name: name.value === before ? null : name.value, jpeg, no_picture } },
    });
    await loadChats();
  };
  ask(
    "Your profile",
    "Save",
    act,
    field("Display name", name, `Those you write to see it beside @${model.me.name}.`),
    field("Picture", file, "Only a small copy is sent, without where it was taken."),
    own?.picture && h("label", "choice", removes, "Remove my picture"),
  );
}
