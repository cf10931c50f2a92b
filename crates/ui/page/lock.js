// A browser device's passphrase, and erasing the device.

import { browser, inBrowser, Unreachable } from "./api.js";
import { ask, button, field, fill, form, h, input, notice, toast } from "./dom.js";
import { loadStatus } from "./model.js";
import { serviceWorker } from "./offline.js";
import { isPoolGone } from "./pool.js";
import { card } from "./welcome.js";

const UNPROTECTED = "Without one, whoever can use this browser can read your chats.";
const WIPED =
  "The browser has deleted this device's storage, so nothing here will outlast this page. Copy any unsent messages. Then reload, and link the device again or use your recovery shares.";
const WIPE_CHECK_MS = 3000;

/** A browser can delete a site's storage under an open page, and tells it nothing. */
async function watchForWipe() {
  while (!(await isPoolGone())) await new Promise((later) => setTimeout(later, WIPE_CHECK_MS));
  notice(WIPED);
}

function erase() {
  const what =
    "This browser forgets the device's keys, its history and its unsent messages. To come back, link it from another device, or use your recovery shares. Remove the old device there too.";
  const act = async () => {
    const stop = async () => (await serviceWorker()?.pushManager?.getSubscription())?.unsubscribe();
    await stop().catch(console.warn);
    await browser().ask({ kind: "erase" });
  };
  ask("Erase this device?", "Erase", act, h("p", "", what));
}

function lostKey() {
  const what =
    "A device's files are here, but the browser no longer has the key that opens them. Messages that were still waiting here have not been sent. To get your history back, erase this device, then link it again or use your recovery shares.";
  return card("This device has lost its key", h("p", "", what), button("Erase this device", erase));
}

/**
 * Ends once the device is open, whichever tab the passphrase is typed in.
 * @param {HTMLElement} root
 */
export async function unlock(root) {
  if (!inBrowser) return;
  if (!isSecureContext) throw new Unreachable("The app works only at an https address.");
  const phase = () =>
    browser()
      .settled()
      .catch(({ message }) => Promise.reject(new Unreachable(message)));
  if ((await phase()) === "lost") fill(root, lostKey());
  while ((await phase()) === "lost") await browser().changed();
  if ((await phase()) === "open") return void watchForWipe();
  const typed = presentInput();
  const act = () => browser().ask({ kind: "unlock", passphrase: typed.value });
  const forgotten = button("I have forgotten it", erase, "quiet");
  fill(root, card("Locked", form("Unlock", act, field("Passphrase", typed)), forgotten));
  typed.focus();
  while ((await phase()) !== "open") await browser().changed();
  watchForWipe();
}

/**
 * @param {string} present
 * @param {string} [passphrase]
 */
async function protect(present, passphrase) {
  await browser().ask({ kind: "protect", present, passphrase });
  await loadStatus();
  toast(passphrase ? "The passphrase is set." : "The passphrase is removed.");
}

const presentInput = () => input({ type: "password", autocomplete: "current-password" });

function removePassphrase() {
  const present = presentInput();
  ask(
    "Remove the passphrase?",
    "Remove",
    () => protect(present.value),
    h("p", "", UNPROTECTED),
    field("Present passphrase", present),
  );
}

async function setPassphrase() {
  const hasOne = (await loadStatus()).protection === "passphrase";
  const choose = () => input({ type: "password", autocomplete: "new-password" });
  const [present, first, second] = [presentInput(), choose(), choose()];
  const act = async () => {
    if (first.value !== second.value) throw new Error("The two passphrases differ.");
    await protect(present.value, first.value);
  };
  const remove = () => {
    node.close();
    removePassphrase();
  };
  const node = ask(
    "Passphrase",
    "Save",
    act,
    hasOne && field("Present passphrase", present),
    field("New passphrase", first, `It is asked for whenever the app starts. ${UNPROTECTED}`),
    field("Once more", second),
    hasOne && button("Remove the passphrase", remove, "quiet danger"),
  );
}

/** For a device that does not open. */
export function eraseButton() {
  return isSecureContext && browser().canErase() && button("Erase this device", erase, "quiet");
}

/** What the page of devices offers in a browser. */
export function lockButtons() {
  return inBrowser ? [button("Passphrase", setPassphrase), button("Erase this device", erase)] : [];
}
