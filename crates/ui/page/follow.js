// The device's news, in one stream for all tabs. A browser opens only six connections to an address.

import { inBrowser, stream } from "./api.js";

/** @typedef {import("./types").Pulse} Pulse */

const NAME = "follow";
/** What a new tab says, to be told how things stand. */
const HELLO = "hello";

/**
 * Hands over each pulse until the device stops. The tab that holds the lock reads them and passes
 * them on. When it ends, for any reason, the next tab takes its place.
 * @param {(pulse: Pulse) => void} onPulse
 */
export function follow(onPulse) {
  // A worker needs no connection, and a tab that is frozen must hold up no other.
  if (inBrowser) return stream("follow", onPulse);
  const tabs = new BroadcastChannel(NAME);
  tabs.onmessage = ({ data }) => data !== HELLO && onPulse(data);
  tabs.postMessage(HELLO);
  const lead = () => {
    /** @type {Pulse | undefined} */
    let latest;
    tabs.onmessage = ({ data }) => data === HELLO && latest && tabs.postMessage(latest);
    return stream("follow", (/** @type {Pulse} */ pulse) => {
      if (pulse.event === "changed") latest = pulse;
      tabs.postMessage(pulse);
      onPulse(pulse);
    });
  };
  return navigator.locks.request(NAME, lead).finally(() => tabs.close());
}
