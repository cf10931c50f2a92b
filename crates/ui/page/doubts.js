// Removals whose answer was "not confirmed". What the page says of one goes once the device reports it done.

import { hasFailed } from "./api.js";
import { takeBack } from "./dom.js";
import { modelEvents } from "./model.js";

/** @type {Map<Error, () => boolean>} */
const doubts = new Map();

function settle() {
  for (const [problem, isDone] of doubts) {
    if (!isDone()) continue;
    doubts.delete(problem);
    takeBack(problem);
  }
}
for (const news of ["chats", "status"]) modelEvents.addEventListener(news, settle);

/**
 * Notes the error of a removal, which its caller goes on to show.
 * @param {unknown} problem
 * @param {() => boolean} isDone
 */
export function doubtUntil(problem, isDone) {
  if (problem instanceof Error && !hasFailed(problem)) doubts.set(problem, isDone);
}
