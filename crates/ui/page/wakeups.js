// The browser's subscription to Web Push, by which the cluster wakes it while the app is closed.

import { one } from "./api.js";

/** @param {string} text In base64url. */
function bytesOf(text) {
  const plain = atob(text.replaceAll("-", "+").replaceAll("_", "/"));
  return Uint8Array.from(plain, (letter) => letter.charCodeAt(0));
}

/** The address of the browser's subscription, which the browser may replace or end at any time. */
export async function pushEndpoint() {
  const { pushManager } = await navigator.serviceWorker.ready;
  return (await pushManager?.getSubscription())?.endpoint;
}

/**
 * Subscribes or unsubscribes, and tells the cluster. It is safe to repeat. Returns the address that it told.
 * @param {boolean} isOn
 */
export async function setWakeups(isOn) {
  const { pushManager } = await navigator.serviceWorker.ready;
  const old = await pushManager?.getSubscription();
  if (!isOn) {
    // If the cluster is out of reach, it hears of this from the push service.
    if (await old?.unsubscribe()) await one({ wakeups: "off" });
    return undefined;
  }
  if (!pushManager) throw new Error("This browser has no push service.");
  const key = bytesOf((await one({ wakeups: "key" })).key);
  const oldKey = new Uint8Array(old?.options.applicationServerKey ?? new ArrayBuffer(0));
  if (String(oldKey) !== String(key)) await old?.unsubscribe();
  const now = await pushManager.subscribe({ userVisibleOnly: true, applicationServerKey: key });
  await one({ wakeups: { on: now.toJSON() } });
  return now.endpoint;
}
