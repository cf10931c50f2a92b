// Following a cluster's front to a new address.

import { all } from "./api.js";
import { ask, button, describe, field, fill, h, input } from "./dom.js";
import {
  forgetInvitation,
  givenLink,
  hostOf,
  keepLink,
  keptLink,
  ownLink,
  termsOf,
} from "./link.js";
import { scanButton } from "./scan.js";

const current = h("p", "");

function drawCurrent() {
  fill(current, `This device connects through ${hostOf(keptLink()) ?? "its cluster's front"}.`);
}

/** @param {string} link */
async function useLink(link) {
  await all({ device: { use_link: { link } } }).catch((error) => {
    if (!describe(error).includes("already belongs")) throw error;
    throw new Error("That link is for another cluster.");
  });
  if (hostOf(link) !== hostOf(keptLink())) keepLink(link);
  drawCurrent();
}

function askForLink(value = "") {
  const link = input({ value });
  const hint =
    "Use only a link from your cluster's operator. Whoever runs its address can't read your chats, but can see where you connect from, and can cut you off.";
  const fields = [field("Cluster link", link, hint), scanButton("Scan the link", link)];
  ask("Connect through another address?", "Connect", () => useLink(link.value.trim()), ...fields);
}

/**
 * Takes a member's device to the front that the app is now published with. An app that has none
 * offers the link that it was opened with, and asks first, since anyone can write such a link.
 */
export async function followFront() {
  const [own, given, kept] = [ownLink(), givenLink() ?? "", keptLink() ?? ""];
  if (own) return useLink(own);
  const isSameCluster = termsOf(given).get("key") === termsOf(kept).get("key");
  if (!given || !isSameCluster || hostOf(given) === hostOf(kept)) return;
  forgetInvitation();
  askForLink(given);
}

/** For the page of devices, in an app that was published for no cluster. */
export function frontChoice() {
  drawCurrent();
  return h("div", "stack", current, button("Use a new link", askForLink));
}
