// The order of reactions to one message, against a model of the device. It needs no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { sendReaction } from "../page/api.js";

/** @type {{text: string, end: (status: string) => void}[]} The reactions that the device has yet to answer. */
const open = [];

/** @type {Map<string, Promise<unknown>>} The last to ask for each lock. */
const locks = new Map();
/** @type {(name: string, options: unknown, work: () => unknown) => Promise<unknown>} */
const request = (name, _, work) => {
  const ended = Promise.resolve(locks.get(name)).then(work);
  locks.set(name, ended);
  return ended;
};
Object.defineProperty(globalThis, "navigator", { value: { locks: { request } } });

Object.assign(globalThis, {
  localStorage: { getItem() {} },
  /** @type {(path: string, init: {body: string}) => Promise<Response>} */
  fetch: (_, { body }) =>
    new Promise((resolve) => {
      const end = (/** @type {string} */ status) =>
        resolve(new Response(`${JSON.stringify({ status })}\n`));
      open.push({ text: JSON.parse(body).react.emoji, end });
    }),
});

/** @type {(id: string, text: string) => Promise<unknown>} */
const react = (id, text) => sendReaction({ chat: "club", id }, text);

test("a reaction leaves only once the one before it has ended, however that ends", async () => {
  const first = assert.rejects(react("1", "first"), /Not confirmed/);
  const others = [react("1", "second"), react("1", "third"), react("2", "elsewhere")];
  /** @type {() => Promise<string[]>} Answers the reactions that have left. */
  const answer = async () => {
    await setImmediate();
    const left = open.splice(0);
    for (const { text, end } of left) end(text === "first" ? "unconfirmed" : "saved");
    return left.map(({ text }) => text);
  };
  assert.deepEqual(await answer(), ["first", "elsewhere"]);
  await first;
  assert.deepEqual(await answer(), ["second"]);
  await others[0];
  assert.deepEqual(await answer(), ["third"]);
  await Promise.all(others);
});
