// The link that names a cluster, and perhaps invites to it. The device reads its terms.

import { inBrowser, NoAnswer } from "./api.js";

const LINK = "link";

/** @type {(link: string) => URLSearchParams} */
export const termsOf = (link) => new URLSearchParams(link.split("#")[1]);

/** The link that the app was published with. */
export function ownLink() {
  const link = document.querySelector("meta[name=cluster]")?.getAttribute("content");
  return link ? new URL(link, location.origin).href : null;
}

/** Moves a link out of the address bar, whose history the browser keeps. True if there was one. */
export function takeLink() {
  if (!termsOf(location.href).has("key")) return false;
  sessionStorage.setItem(LINK, location.href);
  history.replaceState(null, "", "/#/");
  return true;
}

/** The link that this tab was opened with. */
export function givenLink() {
  return sessionStorage.getItem(LINK);
}

export function offeredLink() {
  return givenLink() ?? ownLink();
}

/** @param {string | null | undefined} link */
export function invites(link) {
  return termsOf(link ?? "").has("invitation");
}

/** The host that a link's device would connect to. Nothing if it is a cluster file. */
export function hostOf(/** @type {string | null} */ link) {
  return /^https?:\/\/([^/#?]+)/.exec(termsOf(link ?? "").get("front") ?? link ?? "")?.[1];
}

/**
 * Fails if the app may not connect to where `link` leads, which would look like an outage.
 * @param {string} link
 */
export function checkAllowed(link) {
  const [own, other] = [hostOf(ownLink()), hostOf(link)];
  if (own && other && own !== other) throw new Error(`This app connects only to ${own}.`);
}

/**
 * Keeps the cluster's link, without the invitation, to show to the account's next device.
 * @param {string} link
 */
export function keepLink(link) {
  if (inBrowser) localStorage.setItem(LINK, link.replace(/&(invitation|name)=[^&]*/g, ""));
}

/**
 * Keeps `link` unless `join` fails. It comes first, since the browser may be killed meanwhile.
 * @param {string} link
 * @param {() => Promise<unknown>} join
 */
export async function joinBy(link, join) {
  const before = localStorage.getItem(LINK);
  keepLink(link);
  await join().catch((error) => {
    if (error instanceof NoAnswer) throw error;
    if (before) keepLink(before);
    else localStorage.removeItem(LINK);
    throw error;
  });
}

export function keptLink() {
  return localStorage.getItem(LINK) ?? ownLink();
}

export function forgetInvitation() {
  sessionStorage.removeItem(LINK);
}
