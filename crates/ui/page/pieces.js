// Carries files between the page and its device, a piece at a time.

import { exchange } from "./api.js";

/** @typedef {(done: number) => void} Progress */

const PIECE_BYTES = 1 << 20;
export const MAX_FILE_BYTES = 100 * PIECE_BYTES;
export const MAX_CAPTION_BYTES = 32 * 1024;
const AT_ONCE = 4;

/**
 * Does `work` for each piece of a file, and gives the results in order. None is under way when it fails.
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
  const lanes = Array.from({ length: AT_ONCE }, lane);
  await Promise.all(lanes).finally(() => {
    next = Infinity;
    return Promise.allSettled(lanes);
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
 * A video without its position. Only its records are copied.
 * @param {Blob} video
 */
export async function withoutPosition(video) {
  const spans = [];
  for (let left = video; left.size > 0; ) {
    const next = await exchange({ video_span: { left: left.size } }, left.slice(0, PIECE_BYTES));
    const { bytes, has_records } = JSON.parse(await next.text());
    const span = left.slice(0, bytes);
    spans.push(has_records ? await exchange("remove_video_location", span) : span);
    left = left.slice(bytes);
  }
  return new Blob(spans);
}

/**
 * Has the device keep the file of the message `id`, and returns its pieces' hashes.
 * @param {string} id
 * @param {Blob} file
 * @param {Progress} onProgress
 * @param {AbortSignal} signal
 */
export function keepFile(id, file, onProgress, signal) {
  return eachPiece(file.size, onProgress, async (index) => {
    signal.throwIfAborted();
    const start = index * PIECE_BYTES;
    const piece = file.slice(start, start + PIECE_BYTES);
    return (await exchange({ keep: { id, index } }, piece)).text();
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
