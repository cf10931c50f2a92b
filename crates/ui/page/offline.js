// Starts the service worker, and offers a new version of the app once that is whole.

import { button, notice, toast } from "./dom.js";

const SCRIPT = "/sw.js";
const RELOADED = "undid a hard reload";
const FIRST_PAUSE_MS = 2000;
const LONGEST_PAUSE_MS = 15 * 60_000;

/** @type {ServiceWorkerRegistration | undefined} */
let registration;

/** The service worker, once it runs. */
export function serviceWorker() {
  return registration?.active ? registration : undefined;
}

/**
 * A hard reload takes the page's files from the host, while its worker still gets the kept ones, which
 * may be of another version. A plain reload makes them one again.
 */
export async function undoHardReload() {
  const workers = navigator.serviceWorker;
  const [arrival] = /** @type {PerformanceNavigationTiming[]} */ (
    performance.getEntriesByType("navigation")
  );
  if (!workers || arrival?.type !== "reload") return;
  const hasTried = sessionStorage.getItem(RELOADED);
  sessionStorage.removeItem(RELOADED);
  if (hasTried || workers.controller) return;
  const found = await workers.getRegistration();
  if (found?.active?.state !== "activated" || workers.controller) return;
  sessionStorage.setItem(RELOADED, "yes");
  location.reload();
  await new Promise(() => {});
}

export async function keepOffline() {
  // A private window may have none.
  const workers = navigator.serviceWorker;
  if (!workers) return;
  let isControlled = workers.controller !== null;
  workers.oncontrollerchange = () => {
    // What this tab has loaded is of the version that was just deleted. A wipe leaves no controller.
    if (isControlled && workers.controller) location.reload();
    isControlled = true;
  };
  workers.onmessage = ({ data }) => {
    location.hash = data.show;
  };
  const { trustedTypes } = /** @type {any} */ (globalThis);
  const policy = trustedTypes?.createPolicy("offline", { createScriptURL: () => SCRIPT });
  // An installed app can stay open for weeks without being loaded again.
  document.addEventListener("visibilitychange", () => {
    if (!document.hidden) registration?.update().catch(() => {});
  });
  // A browser forgets a registration whose first download fails.
  const script = policy?.createScriptURL("") ?? SCRIPT;
  for (let pause = FIRST_PAUSE_MS; !(await register(script).catch(console.warn)); pause *= 2) {
    if (pause === FIRST_PAUSE_MS) toast("The app won't open offline yet. It keeps trying.");
    await new Promise((resolve) => setTimeout(resolve, Math.min(pause, LONGEST_PAUSE_MS)));
  }
}

/**
 * Returns whether some version is whole.
 * @param {string} script
 */
async function register(script) {
  const found = await navigator.serviceWorker.register(script, { type: "module" });
  registration = found;
  const offer = () => {
    if (!found.waiting || !found.active) return;
    const restart = button("Restart", () => found.waiting?.postMessage("take over"));
    notice("A new version is ready. ", restart);
  };
  found.onupdatefound = () => found.installing?.addEventListener("statechange", offer);
  found.installing?.addEventListener("statechange", offer);
  offer();
  const first = found.installing;
  while (!found.active && first?.state === "installing") {
    await new Promise((changed) => first.addEventListener("statechange", changed, { once: true }));
  }
  const isKept = Boolean(await caches.match("/", { ignoreVary: true }));
  if (!isKept) found.active?.postMessage("keep all");
  return isKept && (Boolean(found.active) || first?.state !== "redundant");
}
