// Loads the Rust module, in the device's worker or in the service worker.

import load from "./core.js";

/** @param {Response} file It is packed by the build, since a static host may not compress it. */
export async function loadModule({ ok, body }) {
  if (!ok) throw new Error("The app could not be downloaded. Reload the page.");
  const headers = { "content-type": "application/wasm" };
  const module = new Response(body?.pipeThrough(new DecompressionStream("gzip")), { headers });
  await load({ module_or_path: module });
}
