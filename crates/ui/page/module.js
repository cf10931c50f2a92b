// Loads the Rust module, in the device's worker or in the service worker.

import load from "./core.js";

/** @param {Response} file */
export async function loadModule(file) {
  if (!file.ok) throw new Error("The app could not be downloaded. Reload the page.");
  await load({ module_or_path: file });
}
