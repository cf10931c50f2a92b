// The encrypted pieces of files that wait to be sent, for the device's worker.

const FOLDER = "waiting";

async function spool() {
  return (await navigator.storage.getDirectory()).getDirectoryHandle(FOLDER, { create: true });
}

/**
 * @param {string} id
 * @param {number} index
 * @param {boolean} create
 */
async function pieceFile(id, index, create) {
  const folder = await (await spool()).getDirectoryHandle(id, { create });
  return folder.getFileHandle(String(index), { create });
}

/**
 * @param {string} id
 * @param {number} index
 * @param {Uint8Array} piece
 */
export async function writePiece(id, index, piece) {
  const file = await pieceFile(id, index, true);
  // Only a worker has this, and only this can be flushed.
  const open = await Reflect.get(file, "createSyncAccessHandle").call(file);
  try {
    if (open.write(piece) !== piece.length) throw new Error("it is full");
    open.flush();
  } finally {
    open.close();
  }
}

/**
 * @param {string} id
 * @param {number} index
 */
export async function readPiece(id, index) {
  const file = await pieceFile(id, index, false).catch(unlessAbsent);
  return file ? (await file.getFile()).arrayBuffer() : new ArrayBuffer(0);
}

/** @param {Error} problem */
function unlessAbsent(problem) {
  if (problem.name !== "NotFoundError") throw problem;
}

/** @param {string} id */
export async function removePieces(id) {
  await (await spool()).removeEntry(id, { recursive: true }).catch(unlessAbsent);
}

/** The files that no tab is handing over. Their messages may have been queued. */
export async function abandonedFiles() {
  /** @type {string[]} */
  const ids = [];
  const folder = await spool();
  for await (const id of Reflect.get(folder, "keys").call(folder)) ids.push(id);
  const { held = [] } = await navigator.locks.query();
  return ids.filter((id) => !held.some((lock) => lock.name === `file ${id}`));
}

export async function removeAllPieces() {
  const root = await navigator.storage.getDirectory();
  await root.removeEntry(FOLDER, { recursive: true }).catch(unlessAbsent);
}
