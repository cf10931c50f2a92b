// What the page does while the device can't store anything: one banner, and room for a removal.

import { DiskFailed, inBrowser } from "./api.js";

/** The device tries again sooner than this, so a failure that is not repeated by then has ended. */
const QUIET_MS = 10_000;
const REPEAT_MS = 500;
const RESERVE = "reserve";
/** SQLite's log passes 4 MiB before it is reused, and Chromium gives files room in powers of two. */
const RESERVE_BYTES = 16 << 20;

/** Fires `change` when the storage has begun or ceased to fail. */
export const storageEvents = new EventTarget();

/** Why the storage fails, if it does. */
export const storage = { failure: "" };
let timer = 0;

/** @param {string} failure Empty once it has ended. */
export function noteStorage(failure) {
  clearTimeout(timer);
  if (failure) timer = window.setTimeout(noteStorage, QUIET_MS, "");
  const hasChanged = !failure !== !storage.failure;
  if (!hasChanged) return;
  storage.failure = failure;
  storageEvents.dispatchEvent(new Event("change"));
}

/** Sets room aside in a browser, if there is any to spare. */
export async function keepReserve() {
  if (!inBrowser) return;
  const root = await navigator.storage.getDirectory();
  const file = await root.getFileHandle(RESERVE, { create: true });
  if ((await file.getFile()).size >= RESERVE_BYTES) return;
  const writer = await file.createWritable();
  await writer.write(new Uint8Array(RESERVE_BYTES));
  await writer.close();
}

/**
 * Runs a step that must not wait for free space, such as the removal of a stolen device.
 * @template T
 * @param {() => Promise<T>} step It is safe to repeat.
 */
export async function withReserve(step) {
  /** @type {DiskFailed | undefined} Such a try may have taken effect, whatever later ones say. */
  let failure;
  for (let waitedMs = 0; ; waitedMs += REPEAT_MS) {
    try {
      return await step();
    } catch (error) {
      if (!(error instanceof DiskFailed)) throw failure ?? error;
      if (!inBrowser || waitedMs >= QUIET_MS) throw error;
      failure = error;
    }
    const root = await navigator.storage.getDirectory();
    // An earlier step may have freed it. The device fails until it has tried its own writes again.
    await root.removeEntry(RESERVE).catch(() => {});
    await new Promise((resolve) => setTimeout(resolve, REPEAT_MS));
  }
}
