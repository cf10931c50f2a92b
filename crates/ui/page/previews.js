// The file in which the device leaves the service worker its encrypted keys for previews.
// A record in IndexedDB would outlast its deletion.

const NAME = "previews";

/** @param {Uint8Array} sealed */
export async function writePreviewKeys(sealed) {
  const folder = await navigator.storage.getDirectory();
  const handle = /** @type {any} */ (await folder.getFileHandle(NAME, { create: true }));
  const file = await handle.createSyncAccessHandle();
  try {
    file.truncate(file.write(sealed));
  } finally {
    file.close();
  }
}

/** Empty if there are none. */
export async function readPreviewKeys() {
  const read = async () => {
    const handle = await (await navigator.storage.getDirectory()).getFileHandle(NAME);
    return (await handle.getFile()).arrayBuffer();
  };
  return new Uint8Array(await read().catch(() => new ArrayBuffer(0)));
}

export async function erasePreviewKeys() {
  await (await navigator.storage.getDirectory()).removeEntry(NAME).catch((error) => {
    if (error.name !== "NotFoundError") throw error;
  });
}
