// SQLite's pool of files, while the module does not hold it. Each file begins with its name and
// flags. Those have no checksum, and one that is wrong has the file deleted or the pool refused.

import { readRecord } from "./keystore.js";

const FOLDER = "lanternpost";
const NAME_BYTES = 512;
const HEADER_BYTES = NAME_BYTES + 4;
/** SQLite's flag for each kind of file, by the ending of its name. */
const KINDS = { "": 0x100, "-journal": 0x800, "-wal": 0x80000 };
/** The flags that the pool heeds: all kinds, and the one that has a file deleted. */
const HEEDED = 0x87f08;

/**
 * @param {string} name
 * @param {number} flags
 */
function header(name, flags) {
  const bytes = new Uint8Array(HEADER_BYTES);
  new TextEncoder().encodeInto(name, bytes);
  new DataView(bytes.buffer).setUint32(NAME_BYTES, flags);
  return bytes;
}

/** Those of the device's files, and that of an unused one. */
async function soundHeaders() {
  const records = await Promise.all([false, true].map((it) => readRecord(it).catch(() => {})));
  const databases = records.flatMap((it) =>
    it ? [`./${it.folder}/vault.db`, `./${it.folder}/cache/cache.db`] : [],
  );
  const used = databases.flatMap((name) =>
    Object.entries(KINDS).map(([ending, kind]) => header(name + ending, kind)),
  );
  return [...used, header("", 0)];
}

/**
 * @param {FileSystemFileHandle} file
 * @param {Uint8Array[]} sound
 */
async function mend(file, sound) {
  const read = async () => (await file.getFile()).slice(0, HEADER_BYTES).arrayBuffer();
  // A worker that has just ended may still hold the file, and has seen to it.
  const found = new Uint8Array(await read().catch(() => new ArrayBuffer(0)));
  if (found.length < HEADER_BYTES) return;
  const view = new DataView(found.buffer);
  if (found[0]) view.setUint32(NAME_BYTES, view.getUint32(NAME_BYTES) & HEEDED);
  const meant = sound.find((it) => it.filter((byte, at) => byte !== found[at]).length === 1);
  if (!meant) return;
  const open = await Reflect.get(file, "createSyncAccessHandle").call(file);
  try {
    open.write(meant, { at: 0 });
  } finally {
    open.close();
  }
}

/** Puts right each header that is one byte from a sound one. Any two of those differ in more. */
export async function mendPool() {
  let folder = await navigator.storage.getDirectory();
  for (const name of [FOLDER, ".opaque"])
    folder = await folder.getDirectoryHandle(name, { create: true });
  const [sound, files] = [await soundHeaders(), /** @type {FileSystemFileHandle[]} */ ([])];
  for await (const file of Reflect.get(folder, "values").call(folder)) files.push(file);
  await Promise.all(files.map((file) => mend(file, sound)));
}

export async function removePool() {
  await (await navigator.storage.getDirectory()).removeEntry(FOLDER, { recursive: true });
}

export function isPoolGone() {
  const folder = navigator.storage.getDirectory().then((root) => root.getDirectoryHandle(FOLDER));
  return folder.then(
    () => false,
    (error) => error.name === "NotFoundError",
  );
}
