// Carries files between the page and its device, a piece at a time.

import { exchange } from "./api.js";

/** @typedef {(done: number) => void} Progress */

const PIECE_BYTES = 1 << 20;
export const MAX_FILE_BYTES = 100 * PIECE_BYTES;
export const MAX_CAPTION_BYTES = 32 * 1024;
const VIDEO_MARGIN_BYTES = 256;
const AT_ONCE = 4;

/**
 * Does `work` for each piece of a file, and gives the results in order.
 * @template T
 * @param {number} bytes
 * @param {Progress} onProgress
 * @param {(index: number) => Promise<T>} work
 */
async function eachPiece(bytes, onProgress, work) {
  /** @type {T[]} */
  const results = new Array(Math.ceil(bytes / PIECE_BYTES) || 1);
  let [next, done] = [0, 0];
  const lane = async () => {
    for (let index = next++; index < results.length; index = next++) {
      results[index] = await work(index);
      onProgress(Math.min(bytes, ++done * PIECE_BYTES));
    }
  };
  await Promise.all(Array.from({ length: AT_ONCE }, lane)).finally(() => {
    next = Infinity;
  });
  return results;
}

/**
 * What a file is, by its contents.
 * @param {Blob} file
 * @returns {Promise<{image: string | null, video: boolean}>}
 */
export async function identify(file) {
  return JSON.parse(await (await exchange("identify", file.slice(0, 64))).text());
}

/**
 * Has the device keep the file of the message `id`, and returns its pieces' hashes.
 * @param {string} id
 * @param {Blob} file
 * @param {boolean} cleansVideo Whether it is a video that is to lose its position.
 * @param {Progress} onProgress
 */
export function keepFile(id, file, cleansVideo, onProgress) {
  const [order, margin] = cleansVideo ? ["keep_without_location", VIDEO_MARGIN_BYTES] : ["keep", 0];
  return eachPiece(file.size, onProgress, async (index) => {
    const start = index * PIECE_BYTES;
    const piece = file.slice(Math.max(0, start - margin), start + PIECE_BYTES + margin);
    return (await exchange({ [order]: { id, index } }, piece)).text();
  });
}

/**
 * Returns what reads a file whole. After a failure it goes on where it stopped.
 * @param {number} bytes
 * @param {(index: number) => Promise<Blob>} readPiece
 * @param {Progress} onProgress
 */
export function reader(bytes, readPiece, onProgress) {
  /** @type {Blob[]} */
  const held = [];
  return () =>
    eachPiece(bytes, onProgress, async (index) => {
      held[index] ??= await readPiece(index);
      return held[index];
    });
}
