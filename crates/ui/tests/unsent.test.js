// The page's list of unsent messages, on a model of the device and with no browser.

import assert from "node:assert/strict";
import { test } from "node:test";

/** @type {Map<string, unknown>} The messages that the device keeps. */
const kept = new Map();
/** @type {unknown[]} */
const history = [];
let isAnswering = true;
let isInDoubt = false;

/** @param {{queue?: {id: string}, discard?: {id: string, unless_in_doubt?: boolean}, history?: {last?: number}} | string} command */
function run(command) {
  if (typeof command === "string") return command === "unsent" ? [...kept.values()] : [];
  // A stalled device takes a message, and its answer comes too late.
  if (command.queue) kept.set(command.queue.id, command.queue);
  if (!isAnswering) return [{ error: "no answer", exit: 4 }];
  if (command.history) return history.slice(-(command.history.last ?? 0));
  if (command.discard?.unless_in_doubt && isInDoubt) return [{ error: "in doubt", exit: 1 }];
  if (command.discard && !kept.delete(command.discard.id)) return [{ error: "gone", exit: 1 }];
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

/** Sends a message whose hand-over gets no answer. */
async function sendUnkept() {
  isAnswering = false;
  keepDraft("club", { ...NO_DRAFT, text: "regret" });
  sendDraft("club");
  await new Promise((done) => unsentEvents.addEventListener("change", done, { once: true }));
  const [item] = unsent();
  assert.equal(item?.status, "unkept");
  assert.equal(kept.size, 1);
  return item;
}

test("a message whose hand-over got no answer is discarded only once the device has heard", async () => {
  const item = await sendUnkept();
  await assert.rejects(discard(item), /no answer/);
  assert.deepEqual(unsent(), [item]);

  isAnswering = true;
  await discard(item);
  assert.deepEqual([kept.size, unsent()], [0, []]);
});

test("a message that is shown as unsaved is not discarded if it may have been saved", async () => {
  const item = await sendUnkept();
  [isAnswering, isInDoubt] = [true, true];
  await assert.rejects(discard(item), /in doubt/);

  isInDoubt = false;
  history.push(item);
  kept.clear();
  await assert.rejects(discard(item), /gone/);

  history.push(...Array.from({ length: 1000 }, (_, id) => ({ id })));
  await assert.rejects(discard(item), /gone/);
});
