// Starts the service worker, and offers a new version of the app once that is whole.

import { button, notice } from "./dom.js";

const SCRIPT = "/sw.js";

/** @type {ServiceWorkerRegistration | undefined} */
let registration;

/** The service worker, once it runs. */
export function serviceWorker() {
  return registration?.active ? registration : undefined;
}

export async function keepOffline() {
  // A private window may have none.
  const workers = navigator.serviceWorker;
  if (!workers) return;
  let isControlled = workers.controller !== null;
  workers.oncontrollerchange = () => {
    // What this tab has loaded is of the version that was just deleted.
    if (isControlled) location.reload();
    isControlled = true;
  };
  workers.onmessage = ({ data }) => {
    location.hash = data.show;
  };
  const { trustedTypes } = /** @type {any} */ (globalThis);
  const policy = trustedTypes?.createPolicy("offline", { createScriptURL: () => SCRIPT });
  const found = await workers.register(policy?.createScriptURL("") ?? SCRIPT, { type: "module" });
  registration = found;
  const offer = () => {
    if (!found.waiting || !found.active) return;
    const restart = button("Restart", () => found.waiting?.postMessage("take over"));
    notice("A new version is ready. ", restart);
  };
  found.onupdatefound = () => found.installing?.addEventListener("statechange", offer);
  found.installing?.addEventListener("statechange", offer);
  offer();
  // An installed app can stay open for weeks without being loaded again.
  document.addEventListener("visibilitychange", () => {
    if (!document.hidden) found.update().catch(() => {});
  });
}
