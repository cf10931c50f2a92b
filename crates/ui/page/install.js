// Installing the app, and asking the browser never to clear the device's storage.

import { inBrowser } from "./api.js";
import { button, copyButton, fill, h } from "./dom.js";

const DISMISSED = "storage warning dismissed";
const AFTER_EVICTION =
  "If the browser erases it, link it again from another device or use your recovery shares. Then remove the old one under Devices. Your history comes back.";

/** What to redraw when the browser has said more about installing or about storage. */
const onChange = { warning() {}, state() {} };
function redraw() {
  onChange.warning();
  onChange.state();
}

/** @type {(Event & {prompt(): Promise<unknown>}) | undefined} */
let offer;
/** @type {boolean | undefined} */
let isPersistent;

addEventListener("beforeinstallprompt", (event) => {
  offer = /** @type {typeof offer} */ (event);
  redraw();
});
addEventListener("appinstalled", () => askToPersist());

export async function askToPersist() {
  if (!inBrowser) return;
  isPersistent = await navigator.storage.persist().catch(() => false);
  redraw();
}

/** On an iPhone or iPad, an installed app shares no storage with the browser that it came from. */
export function mustInstallFirst() {
  const { standalone } = /** @type {{standalone?: boolean}} */ (navigator);
  return inBrowser && standalone === false && navigator.maxTouchPoints > 0;
}

/** @param {string | null} link What the installed app will need. */
export function installSteps(link) {
  const steps = [
    link && h("li", "", copyButton(link, "Copy the link")),
    h("li", "", "Tap Share, and then Add to Home Screen."),
    h("li", "", `Open Lanternpost there${link ? ", and paste the link" : ""}.`),
  ];
  const why =
    "Safari can erase a site's data after a week without a visit, and an account made here does not move to the installed app.";
  return [h("p", "", why), h("ol", "steps", ...steps)];
}

function installButton() {
  const install = async () => {
    // A browser lets each offer be used once.
    const taken = offer;
    offer = undefined;
    await taken?.prompt();
    await askToPersist();
  };
  return offer && button("Install", install, "primary");
}

/** Warns, until it is dismissed, that the browser has refused to keep the device. */
export function storageWarning() {
  const node = h("div", { className: "warning", role: "status" });
  const dismiss = () => {
    localStorage.setItem(DISMISSED, "yes");
    draw();
  };
  const draw = () => {
    if (isPersistent !== false || localStorage.getItem(DISMISSED)) return fill(node);
    const more = h("a", { href: "#/devices" }, "What then?");
    const text = "The browser may erase this device to free space, unless you install the app. ";
    fill(
      node,
      h("p", "", text, more),
      h("div", "row", installButton(), button("Not now", dismiss)),
    );
  };
  onChange.warning = draw;
  draw();
  return node;
}

/** How the device's storage stands, for the page of devices. */
export function storageState() {
  const node = h("div", "stack");
  const kept = "The browser keeps this device until you clear the site's data.";
  const atRisk =
    "The browser has not promised to keep this device. Installing the app, from the browser's menu, usually changes that.";
  const draw = () =>
    fill(
      node,
      h("p", "", isPersistent ? kept : atRisk),
      h("p", "muted", AFTER_EVICTION),
      installButton(),
    );
  onChange.state = draw;
  draw();
  return node;
}
