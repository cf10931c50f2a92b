// Starts the page, follows the device, and shows the pane that the address names.

import { stream, takeToken, Unreachable } from "./api.js";
import { chatPane } from "./chat.js";
import { devicesPane } from "./devices.js";
import { coalesce, fill, h, toast } from "./dom.js";
import { loadChats, loadStatus, model } from "./model.js";
import { peoplePane } from "./people.js";
import { sidebar } from "./sidebar.js";
import { card, welcome } from "./welcome.js";

/** @typedef {import("./types").Pane} Pane */
/** @typedef {import("./types").Pulse & {event: "changed"}} Changed */

const OFFLINE_AFTER_MS = 2000;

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

/**
 * Draws the app, and returns what to do when the device has news.
 * @param {HTMLElement} root
 */
async function shell(root) {
  await Promise.all([loadStatus(), loadChats()]);
  const side = sidebar();
  const main = h("main", "");
  const banner = h("div", { className: "banner", role: "status" });
  let pane = emptyPane();

  const route = () => {
    const [, kind = "", name = "", seq] = location.hash.split("/");
    if (kind === "chat") pane = chatPane(decodeURIComponent(name), seq ? Number(seq) : undefined);
    else if (kind === "devices") pane = devicesPane();
    else pane = kind === "people" ? peoplePane() : emptyPane();
    root.dataset.pane = kind;
    fill(main, pane.node);
    side.draw();
    pane.focus();
  };
  fill(root, banner, h("div", "shell", side.node, main));
  addEventListener("hashchange", route);
  route();

  let offline = false;
  const drawBanner = () => {
    const by = model.me.removed_by.map((signer) => signer.slice(0, 8)).join(", ");
    const removed = `This device was removed by ${by}. To return, link or recover in a new home folder.`;
    const waiting = offline && "Not up to date. Connecting and catching up…";
    fill(banner, model.me.removed ? removed : waiting);
  };
  const refreshChats = coalesce(async () => {
    await loadChats();
    side.draw();
    await pane.refresh("chats");
  });
  const refreshAccount = coalesce(async () => {
    await loadStatus();
    drawBanner();
    await Promise.all([side.refreshAccount(), pane.refresh("account")]);
  });

  /** @type {Changed | undefined} */
  let seen;
  let timer = 0;
  return (/** @type {Changed} */ now) => {
    if (now.chats !== seen?.chats) refreshChats();
    if (now.account !== seen?.account) refreshAccount();
    if (now.current !== seen?.current) {
      clearTimeout(timer);
      const show = () => {
        offline = !now.current;
        drawBanner();
      };
      timer = window.setTimeout(show, now.current ? 0 : OFFLINE_AFTER_MS);
    }
    seen = now;
  };
}

/** @param {HTMLElement} root */
async function start(root) {
  /** @type {ReturnType<typeof shell> | undefined} */
  let app;
  /** @param {boolean} member */
  const open = async (member) => {
    if (!member) await welcome(root);
    return shell(root);
  };
  await stream("follow", (/** @type {import("./types").Pulse} */ pulse) => {
    if (pulse.event === "warning") return toast(pulse.message);
    app ??= open(pulse.member);
    app.then((changed) => changed(pulse), toast);
  });
}

takeToken();
addEventListener("hashchange", () => takeToken() && location.reload());
const root = document.getElementById("app") ?? document.body;
start(root).catch((problem) => {
  const known = problem instanceof Unreachable || !(problem instanceof TypeError);
  const text = known ? problem.message : "Lanternpost has stopped. Run `lanternpost ui` again.";
  fill(root, card("Not connected to your device", h("p", "", text)));
});
