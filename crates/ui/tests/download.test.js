// What a first visit costs.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { brotliDecompressSync } from "node:zlib";
import { until } from "./harness.js";
import { Site } from "./site.js";

const site = new Site();
before(() => site.start([], ""));
after(() => site.stop());

/** @param {string} name */
const exported = (name) => readFileSync(join(site.folder, "site", name));
const compressed = () => readdirSync(join(site.folder, "site")).filter((it) => it.endsWith(".br"));
const front = () => new URL(readFileSync(join(site.folder, "dev", "operator", "link.txt"), "utf8"));

test("a first visit to a front fetches each file once, compressed", async (context) => {
  let bytes = 0;
  const meter = createServer((caller) => {
    const far = connect(Number(front().port), "127.0.0.1");
    far.on("data", (chunk) => {
      bytes += chunk.length;
    });
    caller.pipe(far).pipe(caller);
    for (const end of [caller, far]) end.on("error", () => {});
  });
  await once(meter.listen(0, "127.0.0.1").unref(), "listening");
  site.url = `http://127.0.0.1:${Reflect.get(Object(meter.address()), "port")}/`;
  const page = await site.browse("first");
  await page.getByText("Create an account").waitFor();
  await until(() => page.evaluate(() => navigator.serviceWorker.controller !== null));
  context.diagnostic(`${bytes} bytes, with headers`);
  const files = compressed().reduce((sum, name) => sum + exported(name).length, 0);
  assert(bytes < 1.1 * files, `${bytes} bytes came for files of ${files}`);
});

test("a caller without Brotli gets the same files, and an export has both forms", async () => {
  const headers = { "accept-encoding": "gzip, br;q=0" };
  const plain = await fetch(new URL("/core.wasm", front()), { headers });
  assert.equal(plain.headers.get("content-encoding"), null);
  assert(exported("core.wasm").equals(Buffer.from(await plain.arrayBuffer())));
  // These tests have added to the service worker.
  for (const name of compressed().filter((it) => it !== "sw.js.br")) {
    assert(exported("SHA256SUMS").includes(name));
    assert(brotliDecompressSync(exported(name)).equals(exported(name.slice(0, -3))), name);
  }
});
