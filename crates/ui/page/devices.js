// The account's devices: approving one, removing one, and signing what another has proposed.

import { all, one } from "./api.js";
import { ask, button, coalesce, field, fill, form, h, input, reconcile, toast } from "./dom.js";
import { loadStatus, model } from "./model.js";
import { page, section } from "./people.js";
import { entrustShare, replaceShares } from "./shares.js";

/** @typedef {import("./types").Device} Device */
/** @typedef {import("./types").Change} Change */

const RECHECK_MS = 1000;
const PROGRESS = {
  done: "Done.",
  confirmed: "Removal confirmed: that device cannot read anything sent from now on.",
  removing: "Removing… The removal is stored, and is on its way to every conversation.",
  pending: "Waiting for another of your devices to sign. Open Devices there.",
};

/** @returns {import("./types").Pane} */
export function devicesPane() {
  const [list, proposals, log] = [h("ul", "list"), h("ul", "list"), h("ul", "list log")];
  const progress = h("p", { className: "progress", role: "status" });
  const toSign = section("Waiting for a signature", proposals);
  const code = input();
  /** @type {Map<string, string>} */
  const labels = new Map([["recovery", "the recovery shares"]]);
  const called = (/** @type {string} */ id) => labels.get(id) ?? id.slice(0, 8);
  const inWords = (/** @type {string} */ change) =>
    change.replace(/\b[0-9a-f]{64}\b/g, (id) => id.slice(0, 8));

  /** @param {Change["status"]} status */
  const report = (status) => {
    progress.dataset.status = status;
    fill(progress, PROGRESS[status]);
  };
  /** @param {unknown} command */
  const change = async (command) => {
    report(/** @type {Change} */ (await one(command)).status);
    refresh();
  };

  /** @param {Device} device */
  const remove = async ({ device, label, this: own }) => {
    /** @type {import("./types").RemovalPreview} */
    const { approved, voided } = await one({
      device: { remove: { devices: [device], dry_run: true } },
    });
    /** @type {(lead: string, devices: typeof approved) => HTMLElement | false} */
    const also = (lead, devices) =>
      devices.length > 0 && h("p", "", lead, devices.map((it) => it.label).join(", "));
    ask(
      `Remove ${label}?`,
      "Remove",
      () => change({ device: { remove: { devices: [device] } } }),
      h("p", "", "It keeps what it already holds, but can read and send nothing new."),
      own &&
        h(
          "p",
          "danger",
          "This is the device you are using. You will need another, or your shares.",
        ),
      also("Check that you know the devices that it approved: ", approved),
      also("These would be out as well: ", voided),
    );
  };

  /** @param {Device} device */
  const deviceNode = (device) => {
    const by = device.approved_by.filter((signer) => signer !== device.device).map(called);
    const about = `${device.device.slice(0, 8)} · ${by.length ? `approved by ${by.join(" and ")}` : "created the account"}`;
    const name = h(
      "span",
      "",
      h("bdi", "title", device.label),
      device.this && h("small", "", " this device"),
    );
    const removal = Object.assign(
      button("Remove", () => remove(device), "quiet danger"),
      { ariaLabel: `Remove ${device.label}` },
    );
    return h("li", "", h("span", "grow lines", name, h("small", "", about)), removal);
  };

  /** @param {import("./types").Proposal} it */
  const proposalNode = ({ proposal: id, change: what, signed_by }) => {
    const by = h("small", "", `signed by ${signed_by.map(called).join(" and ")}`);
    const sign = button("Sign", () => change({ proposal: { sign: { id } } }), "primary");
    const text = h("span", "grow lines", h("bdi", "", inWords(what)), by);
    const decline = button(
      "Decline",
      () => one({ proposal: { decline: { id } } }).then(refresh),
      "quiet",
    );
    return h("li", "", text, decline, !signed_by.includes(model.me.device) && sign);
  };

  /** @param {import("./types").Notice} notice */
  const noticeNode = ({ change, approved_by }) =>
    h(
      "li",
      "",
      h("bdi", "grow", inWords(change)),
      h("small", "", approved_by.map(called).join(", ")),
    );

  const refresh = coalesce(async () => {
    await loadStatus();
    // A device that is out, or behind, can't tell whether a removal has been confirmed.
    if (model.me.removed) return;
    const awaited = progress.dataset.status === "removing";
    if (model.me.removing || (awaited && !model.me.current)) {
      report("removing");
      setTimeout(() => node.isConnected && refresh(), RECHECK_MS);
    } else if (awaited) report("confirmed");
    /** @type {[Device[], import("./types").Proposal[], import("./types").Notice[]]} */
    const [devices, waiting, notices] = await Promise.all([
      all({ device: "list" }),
      all({ proposal: "list" }),
      all({ device: "log" }),
    ]);
    for (const device of devices) labels.set(device.device, device.label);
    reconcile(list, devices, deviceNode);
    reconcile(proposals, waiting, proposalNode);
    reconcile(log, notices.reverse().slice(0, 20), noticeNode);
    toSign.hidden = waiting.length === 0;
    if (toSign.hidden && progress.dataset.status === "pending") fill(progress);
  });

  const approve = async () => {
    await change({ device: { approve: { code: [code.value] } } });
    code.value = "";
  };
  const rotate = () => one("rotate").then(() => toast("The account has new keys."));
  const atRest = model.me.encrypted
    ? "This device's keys and history are encrypted on its disk."
    : "This device's files are not encrypted. To fix that, run: lanternpost protect passphrase";
  const hint = "Enter only a code that a device of your own shows. It will read all your history.";
  const node = page(
    "Devices",
    toSign,
    section("Your devices", progress, list),
    section("Add a device", form("Approve", approve, field("Link code", code, hint))),
    section(
      "Keys and recovery",
      h("p", "muted", atRest),
      h(
        "div",
        "row",
        button("Entrust a share", entrustShare),
        button("Replace the shares", replaceShares),
        button("Rotate the keys", rotate),
      ),
    ),
    section("Latest changes", log),
  );
  toSign.hidden = true;
  refresh();
  return {
    node,
    refresh: async (changed) => (changed === "account" ? refresh() : undefined),
    focus: () => node.querySelector("h2")?.focus(),
  };
}
