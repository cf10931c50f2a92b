// Starts the page, follows the device, and shows the pane that the address names.

import { deviceLabels, deviceName, tellOfActs } from "./acts.js";
import { about, all, inBrowser, takeToken, Unreachable } from "./api.js";
import { chatPane } from "./chat.js";
import { offerDroppedEdits } from "./composer.js";
import { devicesPane } from "./devices.js";
import { button, coalesce, describe, fill, h, inSight, insist, toast } from "./dom.js";
import { follow } from "./follow.js";
import { followFront } from "./front.js";
import { drawHeld } from "./held.js";
import { askToPersist } from "./install.js";
import { takeLink } from "./link.js";
import { eraseButton, unlock } from "./lock.js";
import {
  isShutOut,
  linkTo,
  loadChats,
  loadStatus,
  loneRemover,
  model,
  modelEvents,
  nameAt,
} from "./model.js";
import { notify, renewWakeups } from "./notify.js";
import { keepOffline, undoHardReload } from "./offline.js";
import { peoplePane } from "./people.js";
import { checkResignations } from "./resignations.js";
import { closeStaleShares, showNewShares, unconfirmedShares } from "./shares.js";
import { sidebar } from "./sidebar.js";
import { keepReserve, noteStorage, storage, storageEvents } from "./storage.js";
import { onNewDayOrZone } from "./time.js";
import { makeRoomForKeyboard, noteArrival } from "./touch.js";
import { loadUnsent, quotesMessages, unsentEvents } from "./unsent.js";
import { card, firstShares, welcome } from "./welcome.js";

/** @typedef {import("./types").Pane} Pane */
/** @typedef {import("./types").Pulse & {event: "changed"}} Changed */

const OFFLINE_AFTER_MS = 2000;
/** Well within the time for which the device heeds it. */
const SIGHT_EVERY_MS = 3000;
const CLOSED =
  "The cluster’s operator has closed this account. You can still read and export your chats.";
const FREE_SPACE = "Nothing is lost, but nothing new comes or goes until you free some space.";

/** @returns {Pane} */
function emptyPane() {
  const hint = "Ctrl+K searches. Alt+↑ and Alt+↓ move between chats. ↑ selects a message.";
  const icon = h("img", { src: "/icon.svg", alt: "", width: 56 });
  const node = h(
    "div",
    "empty",
    icon,
    h("p", "", "Pick a chat, or start one."),
    h("small", "", hint),
  );
  return { node, refresh: async () => {}, focus() {} };
}

/** While the page is in sight, the device soon notices a silent connection. */
async function keepInSight() {
  for (;;) {
    await inSight();
    await all("in_sight").catch(() => {});
    await new Promise((later) => setTimeout(later, SIGHT_EVERY_MS));
  }
}

async function nameRemovers() {
  const labels = await deviceLabels();
  const { barred_by, removed_by } = model.me;
  return (barred_by ? [barred_by] : removed_by)
    .map((signer) => deviceName(signer, labels))
    .join(" and ");
}

/**
 * Draws the app, and returns what to do when the device has news.
 * @param {HTMLElement} root
 */
async function shell(root) {
  // History, Devices and Erase are needed most while the storage fails.
  const hasFailed = new Promise((failed) => {
    if (storage.failure) failed(undefined);
    storageEvents.addEventListener("change", failed, { once: true });
  });
  const loaded = Promise.race([insist(loadUnsent), hasFailed]);
  await Promise.all([insist(loadStatus), insist(loadChats), loaded]);
  const side = sidebar();
  const main = h("main", "");
  const banner = h("div", { className: "banner", role: "status" });
  const heldBanner = h("div", { className: "banner held", role: "status" });
  const sharesBanner = h("div", "banner");
  let pane = emptyPane();

  const route = () => {
    const [, kind = "", id = "", seq] = location.hash.split("/");
    model.open = (kind === "chat" && nameAt(id)) || "";
    if (kind === "chat" && !model.open) return location.replace("#/");
    if (kind === "chat") pane = chatPane(model.open, seq ? Number(seq) : undefined);
    else if (kind === "devices") pane = devicesPane();
    else pane = kind === "people" ? peoplePane() : emptyPane();
    noteArrival(kind === "");
    // A reload is to show the chat as it is by then, and not a message that was once searched for.
    if (seq) history.replaceState(history.state, "", `#/chat/${id}`);
    root.dataset.pane = kind;
    fill(main, pane.node);
    side.draw();
    pane.focus();
  };
  fill(root, banner, heldBanner, sharesBanner, h("div", "shell", side.node, main));
  addEventListener("hashchange", () => {
    // Not every phone's back gesture closes a dialog by itself.
    for (const open of document.querySelectorAll("dialog")) open.close();
    route();
  });
  unsentEvents.addEventListener("change", () => {
    side.draw();
    pane.refresh("unsent");
    offerDroppedEdits();
  });
  for (const event of ["visibilitychange", "dialogclose"]) {
    document.addEventListener(event, () => pane.uncovered?.());
  }
  modelEvents.addEventListener("chats", side.draw);
  onNewDayOrZone(() => refreshChats());
  route();
  offerDroppedEdits();
  keepInSight();

  let offline = false;
  /** The device's last warning since it fell behind, such as that the account is closed. */
  let obstacle = "";
  let removers = "";
  const drawBanner = () => {
    root.classList.toggle("removed", isShutOut());
    const removed = `This device was removed by ${removers}. To return, ${inBrowser ? "erase it under Devices, and link or recover" : "link or recover in a new home folder"}.`;
    const barred = `${removers} has asked to remove this device, which can't read or send until that is settled.`;
    const answer = [
      ` If that wasn't you, remove ${removers} here and on your other devices, within three days. `,
      h("a", { href: "#/devices" }, "Answer it"),
    ];
    const waiting = offline && `Not up to date. ${obstacle || "Connecting and catching up…"}`;
    const { removed: out, barred_by } = model.me;
    const unknown = ". This device is not told how that ends.";
    if (model.me.closed) fill(banner, CLOSED);
    else if (out) fill(banner, removed, ...(loneRemover() ? [...answer, unknown] : []));
    else if (barred_by) fill(banner, barred, ...answer);
    else fill(banner, storage.failure ? `${storage.failure}. ${FREE_SPACE}` : waiting);
  };
  storageEvents.addEventListener("change", () => {
    drawBanner();
    pane.refresh("unsent");
  });
  drawBanner();
  let notified = model.chats;
  let isCurrent = false;
  let isReturning = inBrowser;
  const refreshChats = coalesce(async () => {
    const wasCurrent = isCurrent;
    await loadChats();
    // A person's alias gives way to the id of their chat, which outlasts a reload.
    const link = model.open && linkTo(model.open);
    if (
      !location.hash.startsWith(link) &&
      nameAt(location.hash.split("/")[2] ?? "") === model.open
    ) {
      history.replaceState(history.state, "", link);
    }
    notify(notified, isReturning);
    notified = model.chats;
    drawHeld(heldBanner, seen?.held ?? []);
    await pane.refresh("chats");
    if (wasCurrent && isCurrent) model.isCatchingUp = isReturning = false;
  });
  const refreshAccount = coalesce(async () => {
    await loadStatus();
    if (model.me.removed || model.me.barred_by) removers = await nameRemovers();
    drawBanner();
    await Promise.all([side.refreshAccount(), pane.refresh("account")]);
  });

  const refreshVault = coalesce(async () => {
    const [made] = await Promise.all([unconfirmedShares(), loadUnsent()]);
    closeStaleShares(made);
    const show = made && button("Show them", () => showNewShares(made), "quiet");
    fill(sharesBanner, made && "You have new recovery shares to save.", show);
  });

  /** @type {Changed | undefined} */
  let seen;
  let timer = 0;
  return (/** @type {import("./types").Pulse} */ now) => {
    if (now.event === "storage_failed" || now.event === "acts") return;
    if (now.event === "warning") {
      if (!seen?.caught_up) obstacle = describe(now.message);
      return offline && drawBanner();
    }
    if (now.caught_up) obstacle = "";
    isCurrent = now.caught_up;
    model.isCatchingUp ||= !isCurrent;
    isReturning ||= inBrowser && !isCurrent && document.hidden;
    if (now.chats !== seen?.chats || (isCurrent && model.isCatchingUp)) refreshChats();
    if (now.signals !== seen?.signals) pane.refreshSignals?.();
    if (now.account !== seen?.account || now.caught_up !== seen?.caught_up) refreshAccount();
    if (seen && now.vault !== seen.vault) checkResignations();
    const quotesMayDiffer = now.chats !== seen?.chats && quotesMessages();
    if (now.vault !== seen?.vault || now.account !== seen?.account || quotesMayDiffer) {
      refreshVault();
    }
    if (now.caught_up !== seen?.caught_up) {
      if (inBrowser && now.caught_up) renewWakeups();
      clearTimeout(timer);
      const show = () => {
        offline = !now.caught_up;
        drawBanner();
      };
      timer = window.setTimeout(show, now.caught_up ? 0 : OFFLINE_AFTER_MS);
    }
    if (JSON.stringify(now.held) !== JSON.stringify(seen?.held)) drawHeld(heldBanner, now.held);
    seen = now;
  };
}

/**
 * The device repeats a warning at each start until it has been in sight.
 * @param {string} message
 */
async function warn(message) {
  toast(message);
  await inSight();
  await all({ warning_shown: { message } });
}

/** @param {HTMLElement} root */
async function start(root) {
  /** @type {ReturnType<typeof shell> | undefined} */
  let app;
  if (inBrowser) await undoHardReload().catch(console.warn);
  model.about = await about();
  await unlock(root);
  // A device without its cache can tell nothing until it has reached the cluster.
  const waiting = card("Not up to date", h("p", "", "Connecting and catching up…"));
  setTimeout(() => root.childElementCount || fill(root, waiting), OFFLINE_AFTER_MS);
  let join = () => {};
  /** @param {boolean} member */
  const open = async (member) => {
    const joined = new Promise((resolve) => {
      join = () => resolve(undefined);
    });
    // An app that is now published for another cluster still shows what the device holds.
    if (member) followFront().catch(console.warn);
    else await welcome(root, joined);
    askToPersist();
    keepReserve().catch(console.warn);
    await firstShares(root);
    return shell(root);
  };
  await follow((pulse) => {
    if (pulse.event === "warning") warn(pulse.message).catch(console.warn);
    else if (pulse.event === "acts") tellOfActs(pulse);
    else if (pulse.event === "storage_failed")
      noteStorage(`This device's storage failed: ${pulse.cause}`);
    else {
      app ??= open(pulse.member);
      if (pulse.member) join();
    }
    app?.then((changed) => changed(pulse), toast);
  });
  throw new Unreachable("Lanternpost has stopped.");
}

const takeSecrets = inBrowser ? takeLink : takeToken;
takeSecrets();
addEventListener("hashchange", () => takeSecrets() && location.reload());
makeRoomForKeyboard();
if (inBrowser) keepOffline().catch(() => toast("This browser won't keep the app for use offline."));
const root = document.getElementById("app") ?? document.body;
start(root).catch((problem) => {
  const known = problem instanceof Unreachable || !(problem instanceof TypeError);
  const text = known ? problem.message : "Lanternpost has stopped.";
  const again = inBrowser
    ? [button("Reload", () => location.reload()), eraseButton()]
    : [h("p", "", "To come back, run:"), h("code", "secret", model.about.command)];
  fill(root, card("Not connected to your device", h("p", "", text), ...again));
});
