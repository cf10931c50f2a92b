// Compiles the device's module.

export const MODULE = "/core.wasm";

/** @param {Response} file */
export async function compile(file) {
  if (!file.ok) throw new Error("The app could not be downloaded. Reload the page.");
  // An old host may not know the type, without which a browser won't compile a stream.
  return file.headers.get("content-type") === "application/wasm"
    ? WebAssembly.compileStreaming(file)
    : WebAssembly.compile(await file.arrayBuffer());
}
