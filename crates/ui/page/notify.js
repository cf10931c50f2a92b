// Notifications of messages that arrive while the user is looking elsewhere.

import { browser, Failed, inBrowser } from "./api.js";
import { ask, button, coalesce, describe, h, inOrder, toast } from "./dom.js";
import { linkTo, model, nameOf } from "./model.js";
import { serviceWorker } from "./offline.js";
import { pushEndpoint, setWakeups } from "./wakeups.js";

/** @typedef {import("./types").Chat} Chat */

const MUTED = "muted";
/** Names the device whose user has chosen previews, so that the choice is erased with it. */
const PREVIEWS = "previews";
const OFF = "They are off. Press Notify me, above your chats.";
const UNTOLD = "They are on. Whether they come while the app is closed is not known yet.";
const TURN_ON = "Notify me";
/** Holds what came of telling the cluster last. */
const REACH = "notifications' reach";
const PREVIEW_KEYS_EVERY_MS = 1500;
const permission = () => globalThis.Notification?.permission;
const isOn = () => permission() === "granted" && !localStorage.getItem(MUTED);

/** @type {Map<string, {close: () => void, of: import("./types").Quote}>} By chat. */
const shown = new Map();

/** Whether the cluster has been told how the switch stands, since the page was loaded. */
let hasTold = false;
/** @type {string | undefined} The address of the subscription that it was told of. */
let toldEndpoint;

/** Says what came of that. */
export const wakeupsState = h("p", "muted");
const switchButton = button("", () => turn(switchButton.textContent === TURN_ON), "quiet");

/** All tabs draw what the browser keeps, so they agree, also before the cluster has been reached. */
function drawSwitch() {
  switchButton.textContent = isOn() ? "Mute" : TURN_ON;
  switchButton.hidden = !permission();
  wakeupsState.textContent = isOn() ? localStorage.getItem(REACH) || UNTOLD : OFF;
}

/** @param {boolean} isPressed */
async function tellOfSwitch(isPressed) {
  hasTold = true;
  await keepPreviewKeys().catch(console.warn);
  let state = "You are notified even while the app is closed.";
  await navigator.locks
    .request("wakeups", async () => {
      toldEndpoint = await setWakeups(isOn());
    })
    .catch((error) => {
      hasTold = false;
      state = `You are notified only while the app is open. ${describe(error)}`;
      if (isPressed && isOn()) toast(state);
    });
  localStorage.setItem(REACH, isOn() ? state : "");
  drawSwitch();
}

/** To be called whenever a browser's device has caught up. Its subscription may have changed since the last visit. */
export async function renewWakeups() {
  closeWakeups();
  if (permission() !== "granted") return;
  if (!hasTold || (await pushEndpoint().catch(() => null)) !== toldEndpoint) tellOfSwitch(false);
}

/**
 * A press does what its button said, whatever another tab has done since. A browser asks for
 * permission only after a click.
 * @param {boolean} isWanted
 */
async function turn(isWanted) {
  localStorage.setItem(MUTED, isWanted ? "" : "yes");
  if (permission() === "default") await Notification.requestPermission();
  if (permission() === "denied") toast("The browser blocks notifications from this page.");
  drawSwitch();
  if (inBrowser) await tellOfSwitch(true);
}

export function notificationsButton() {
  for (const event of ["storage", "focus"]) addEventListener(event, drawSwitch);
  drawSwitch();
  return switchButton;
}

const wantsPreviews = () => localStorage.getItem(PREVIEWS) === model.me.device;

/** A browser writes a service worker's notifications into its profile, where no page can erase them. */
const showsPreviews = () => !inBrowser || (wantsPreviews() && browser().isUnprotected());

/** @returns {import("./tabs.js").KeysFor} */
function keysFor() {
  if (showsPreviews()) return "previews";
  const hasMuted = model.chats.some((chat) => chat.muted && chat.group);
  return isOn() && hasMuted && browser().isUnprotected() ? "mentions" : "";
}

/** What this tab last had keys kept for. */
let keptFor = "";

function keepPreviewKeys() {
  const purpose = keysFor();
  keptFor = purpose;
  return browser().ask({ kind: "previews", purpose });
}

/** Any change of a chat may have changed its key. */
const renewPreviewKeys = coalesce(async () => {
  await keepPreviewKeys().catch(console.warn);
  await new Promise((resolve) => setTimeout(resolve, PREVIEW_KEYS_EVERY_MS));
});

/** The switch for names and text in notifications. */
export function previewsButton() {
  const hasPassphrase = () => model.me.protection === "passphrase";
  const draw = () => {
    node.textContent = wantsPreviews() && !hasPassphrase() ? "Hide previews" : "Show previews";
  };
  const set = async (/** @type {string} */ device) => {
    localStorage.setItem(PREVIEWS, device);
    await keepPreviewKeys();
    draw();
  };
  const warning =
    "Notifications will show who wrote, and what. The browser stores them unencrypted, and keeps them even after you delete the message or erase this device. A device with a passphrase shows none.";
  const toggle = () => {
    if (hasPassphrase()) throw new Failed("A device with a passphrase shows no previews.");
    if (wantsPreviews()) return set("");
    return ask("Show previews?", "Show them", () => set(model.me.device), h("p", "", warning));
  };
  const node = button("", toggle);
  draw();
  return { node, draw };
}

/**
 * Chromium drops a notification if any tab asks for the list while it puts that one up.
 * @param {() => Promise<void>} work
 */
function inTurn(work) {
  navigator.locks.request("notifications", work);
}

/** The list of chats now says what these did. */
function closeWakeups() {
  const worker = serviceWorker();
  if (!worker || document.hidden) return;
  inTurn(async () => {
    for (const it of await worker.getNotifications()) if (it.tag.startsWith("wakeup")) it.close();
  });
}

/**
 * Shows a notification that leads to `link`, and returns what closes it.
 * @type {(title: string, body: string, tag: string, link: string) => () => void}
 */
function show(title, body, tag, link) {
  const options = { body: inOrder(body), tag, icon: "/icon-192.png", data: link };
  // Phones show only a service worker's.
  const worker = serviceWorker();
  if (worker) {
    inTurn(() => worker.showNotification(inOrder(title), options));
    return () =>
      inTurn(async () => {
        for (const notification of await worker.getNotifications({ tag })) notification.close();
      });
  }
  const notification = new Notification(inOrder(title), options);
  notification.onclick = () => {
    window.focus();
    location.hash = link;
  };
  return () => notification.close();
}

/**
 * Tells of what has come since `before`, and takes back what has been read, edited or deleted.
 * Requests stay silent, so that a stranger can't put words on the screen.
 * @param {Chat[]} before
 * @param {boolean} isReturning Whether the device is catching up after the app was closed or hidden.
 */
export function notify(before, isReturning) {
  /** @type {(chat: Chat) => Chat} Of a muted chat, only a mention counts. */
  const heard = (chat) => (chat.muted ? { ...chat, last: chat.mention ?? null } : chat);
  const earlier = new Map(before.map((chat) => [chat.chat, chat]));
  const unread = model.chats.filter((chat) => chat.unread > 0 && !chat.request).map(heard);
  if (inBrowser && (keysFor() || keptFor)) renewPreviewKeys();
  for (const [chat, { close, of }] of shown) {
    const last = unread.find((it) => it.chat === chat)?.last;
    if (last?.id === of.id && last.excerpt === of.excerpt) continue;
    close();
    shown.delete(chat);
  }
  // Wake-ups have told of what came while the app was away, and the user is now looking at it.
  const isTold = isReturning && document.hasFocus();
  for (const chat of isOn() && !isTold ? unread : []) {
    const { last, title, group } = chat;
    const link = linkTo(chat.chat);
    const looking = document.hasFocus() && model.open === nameOf(chat);
    if (!last || looking) continue;
    // A message of the user's that had to wait can come after those that are new.
    const [was, isMine] = [earlier.get(chat.chat), last.from === model.me.name];
    if (isMine ? chat.unread <= (was?.unread ?? 0) : last.seq <= (was?.last?.seq ?? 0)) continue;
    const text = group ? `${last.from}: ${last.excerpt}` : last.excerpt;
    const isSecret = !showsPreviews();
    const body = isMine || isSecret ? `${chat.unread} unread` : text;
    // One tag for the message makes several tabs show it once.
    // A one-to-one chat's id follows from its two accounts, so its link would name them too.
    const close = show(isSecret ? "Lanternpost" : title, body, last.id, isSecret ? "#/" : link);
    shown.set(chat.chat, { close, of: last });
  }
}
