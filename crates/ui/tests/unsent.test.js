// The page's list of unsent messages, on a model of the device and with no browser.

import assert from "node:assert/strict";
import { test } from "node:test";

/** @type {Map<string, unknown>} The messages that the device keeps. */
const kept = new Map();
let isAnswering = true;

/** @param {{queue?: {id: string}, discard?: {id: string}} | string} command */
function run(command) {
  if (typeof command === "string") return command === "unsent" ? [...kept.values()] : [];
  // A stalled device takes a message, and its answer comes too late.
  if (command.queue) kept.set(command.queue.id, command.queue);
  if (!isAnswering) return [{ error: "no answer", exit: 4 }];
  if (command.discard) kept.delete(command.discard.id);
  return [];
}

Object.assign(globalThis, {
  addEventListener() {},
  window: { setTimeout() {} },
  localStorage: { getItem() {} },
  /** @type {(path: string, init: {body: string}) => Promise<Response>} */
  fetch: async (_, { body }) =>
    new Response(
      run(JSON.parse(body))
        .map((line) => `${JSON.stringify(line)}\n`)
        .join(""),
    ),
});
const { discard, keepDraft, sendDraft, unsent, unsentEvents, NO_DRAFT } = await import(
  "../page/unsent.js"
);

test("a message whose hand-over got no answer is discarded only once the device has heard", async () => {
  isAnswering = false;
  keepDraft("club", { ...NO_DRAFT, text: "regret" });
  sendDraft("club");
  await new Promise((done) => unsentEvents.addEventListener("change", done, { once: true }));
  const [item] = unsent();
  assert.equal(item?.status, "unkept");
  assert.equal(kept.size, 1);

  await assert.rejects(discard(item), /no answer/);
  assert.deepEqual(unsent(), [item]);

  isAnswering = true;
  await discard(item);
  assert.deepEqual([kept.size, unsent()], [0, []]);
});
