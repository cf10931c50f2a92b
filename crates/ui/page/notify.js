// Notifications of messages that arrive while the user is looking elsewhere.

import { button, toast } from "./dom.js";
import { linkTo, model, nameOf } from "./model.js";

/** @typedef {import("./types").Chat} Chat */

const MUTED = "muted";
const permission = () => globalThis.Notification?.permission;
const isOn = () => permission() === "granted" && !localStorage.getItem(MUTED);

/** @type {Map<string, {notification: Notification, of: import("./types").Quote}>} By chat. */
const shown = new Map();

/** The switch. A browser asks for permission only after a click. */
export function notificationsButton() {
  const draw = () => {
    node.textContent = isOn() ? "Mute" : "Notify me";
  };
  const toggle = async () => {
    localStorage.setItem(MUTED, isOn() ? "yes" : "");
    if (permission() === "default") await Notification.requestPermission();
    if (permission() === "denied") toast("The browser blocks notifications from this page.");
    draw();
  };
  const node = button("", toggle, "quiet");
  node.hidden = !permission();
  draw();
  return node;
}

/**
 * Tells of what has come since `before`, and takes back what has been read, edited or deleted.
 * Requests stay silent, so that a stranger can't put words on the screen.
 * @param {Chat[]} before
 */
export function notify(before) {
  const newest = new Map(before.map((chat) => [chat.chat, chat.last?.seq ?? 0]));
  const unread = model.chats.filter((chat) => chat.unread > 0 && !chat.request);
  for (const [chat, { notification, of }] of shown) {
    const last = unread.find((it) => it.chat === chat)?.last;
    if (last?.id === of.id && last.excerpt === of.excerpt) continue;
    notification.close();
    shown.delete(chat);
  }
  for (const chat of isOn() ? unread : []) {
    const { last, title, group } = chat;
    const link = linkTo(nameOf(chat));
    const looking = document.hasFocus() && `${location.hash}/`.startsWith(`${link}/`);
    if (!last || last.seq <= (newest.get(chat.chat) ?? 0) || looking) continue;
    // One tag for the message makes several tabs show it once.
    const body = group ? `${last.from}: ${last.excerpt}` : last.excerpt;
    const notification = new Notification(title, { body, tag: last.id, icon: "/icon.svg" });
    notification.onclick = () => {
      window.focus();
      location.hash = link;
    };
    shown.set(chat.chat, { notification, of: last });
  }
}
