// The service worker. It keeps one whole version of the app's files, so that the app opens offline.
// It also shows a notification for each wake-up. It never runs the device.

import * as core from "./core.js";
import { compile, MODULE } from "./module.js";
import { readPreviewKeys } from "./previews.js";

const scope = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));

/** This version's content policy. An export fills it in. */
const POLICY = "";

/** @type {{version: string, files: Record<string, string>}} Each path and its hash. An export fills it in. */
const APP = { version: "", files: {} };

const MOST_TRIES = 3;

/** Fetches the files that are not kept. Another version may delete the cache meanwhile. */
async function keepAll() {
  for (let tries = 0; tries < MOST_TRIES; tries++) {
    const cache = await caches.open(APP.version);
    const held = (await cache.keys()).map((it) => new URL(it.url).pathname);
    const missing = Object.entries(APP.files).filter(([path]) => !held.includes(path));
    if (missing.length === 0) return;
    // The hashes keep a host that is being updated from leaving a mix of two versions here.
    await cache.addAll(
      missing.map(([path, integrity]) => new Request(path, { integrity, cache: "no-cache" })),
    );
  }
  throw new Error("The browser does not keep the app's files.");
}

scope.addEventListener("install", (event) => event.waitUntil(keepAll()));

scope.addEventListener("activate", (event) => {
  const takeOver = async () => {
    // They are listed as they were made, and a later one may be the next version's.
    const names = await caches.keys();
    for (const name of names.slice(0, names.indexOf(APP.version))) await caches.delete(name);
    await scope.clients.claim();
  };
  event.waitUntil(takeOver());
});

scope.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (origin !== location.origin || !(pathname in APP.files)) return;
  const held = caches.match(pathname, { cacheName: APP.version, ignoreVary: true });
  const response = held.then((it) => it ?? fetch(event.request));
  event.respondWith(["/", "/worker.js"].includes(pathname) ? response.then(withPolicy) : response);
});

/**
 * A host's header can be that of an older export, which would shut out a front that has moved.
 * @param {Response} response
 */
function withPolicy(response) {
  if (!response.ok) return response;
  const copy = new Response(response.body, response);
  copy.headers.set("Content-Security-Policy", POLICY);
  return copy;
}

scope.addEventListener("message", (event) => {
  if (event.data === "take over") event.waitUntil(scope.skipWaiting());
  if (event.data === "keep all") event.waitUntil(keepAll().catch(console.warn));
});

let isLoaded = false;

async function load() {
  const held = await caches.match(MODULE, { cacheName: APP.version, ignoreVary: true });
  await core.default({ module_or_path: await compile(held ?? (await fetch(MODULE))) });
  isLoaded = true;
}

/**
 * @param {PushEvent} event
 * @returns {Promise<{title: string, body: string, chat?: string, alert?: boolean, mentions?: string}>}
 */
async function notificationOf({ data }) {
  if (!isLoaded) await load();
  const message = new Uint8Array(data?.arrayBuffer() ?? new ArrayBuffer(0));
  return JSON.parse(await core.notification(message, await readPreviewKeys()));
}

// A browser ends the subscription of a site whose push messages show nothing.
scope.addEventListener("push", (event) => {
  const show = async () => {
    const made = await notificationOf(event).catch(() => undefined);
    const { title = "Lanternpost", body = "Something new has come.", chat, alert } = made ?? {};
    const data = alert ? "#/devices" : `#/${chat ? `chat/${chat}` : ""}`;
    const whom = made?.mentions;
    const tag = [alert ? "alert" : "wakeup", data, whom].filter(Boolean).join(" ");
    // From a muted group, a mention of others makes no sound, and those in doubt make only one.
    const [silent, renotify] = [whom === "others" || null, !whom || whom === "me"];
    const options = {
      body,
      tag,
      icon: "/icon-192.png",
      data,
      silent,
      renotify,
      requireInteraction: alert,
    };
    await navigator.locks.request("notifications", () =>
      scope.registration.showNotification(title, options),
    );
  };
  event.waitUntil(show());
});

// A notification's data is the address of what it is about, such as `#/chat/ID`.
scope.addEventListener("notificationclick", (event) => {
  const { notification } = event;
  const show = async () => {
    const [open] = await scope.clients.matchAll({ type: "window" });
    open?.postMessage({ show: notification.data });
    await (open ? open.focus() : scope.clients.openWindow(`/${notification.data}`));
  };
  notification.close();
  event.waitUntil(show());
});
