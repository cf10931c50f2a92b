// What a removed device did lately, and undoing that. Each device has one notice of each kind.

import { all, listProposals } from "./api.js";
import { ask, button, coalesce, describe, dialog, field, folded, h, input, notice } from "./dom.js";
import { model, modelEvents } from "./model.js";
import { dayAndTime } from "./time.js";

/** @type {Map<string, HTMLElement>} The latest report on each device. */
const reports = new Map();
/** @type {Map<string, {node: HTMLElement, waits: boolean}>} For each device that is yet to be undone. */
const reminders = new Map();

/**
 * A device's label, with the start of its id if another has that label too.
 * @param {string} id
 * @param {Map<string, string>} labels
 */
export function deviceName(id, labels) {
  const label = labels.get(id)?.trim();
  if (!label) return id.slice(0, 8);
  const isShared = [...labels].some(
    ([other, it]) => other !== id && folded(it.trim()) === folded(label),
  );
  return isShared ? `${label} (${id.slice(0, 8)})` : label;
}

/** Every device that the account has had. */
export async function deviceLabels() {
  /** @type {import("./types").Notice[]} */
  const log = await all({ device: "log" });
  return new Map(log.flatMap((it) => Object.entries(it.labels)));
}

/**
 * @param {boolean} required
 * @param {number} [given]
 * @returns {[HTMLInputElement, HTMLElement]}
 */
export function hoursField(required, given) {
  const value = String(given ?? "");
  const hours = input({ type: "number", min: "1", max: "100000", required, value });
  const undoes = "Its blocks, other settings and changes to groups of that time are undone.";
  return [hours, field("If it was stolen, how many hours ago?", hours, undoes)];
}

/**
 * Lists what a device that is out has done, and undoes that if there are `hours`.
 * @param {string} device
 * @param {string} name
 * @param {number} [hours]
 */
async function review(device, name, hours) {
  /** @type {string[]} */
  const said = [];
  /** @type {(import("./types").Change | import("./types").Acts)[]} */
  const lines = await all({ device: { remove: { devices: [device], undo_hours: hours } } }, said);
  const found = lines.filter((it) => "acts" in it);
  for (const report of found) tellOfActs(report);
  for (const warning of said) notice(describe(warning));
  if (found.length > 0 || said.length > 0) return;
  const when = hours ? "in those hours" : "in the last seven days";
  setReport(device, notice(h("bdi", "", name), ` changed no setting and no group ${when}.`));
}

/** @type {(device: string, name: string) => void} */
function askWhen(device, name) {
  const [hours, when] = hoursField(true);
  const undo = async () => {
    // Without a listing first, the hours would count from an earlier undoing.
    await all({ device: { remove: { devices: [device] } } }, []);
    await review(device, name, hours.valueAsNumber);
  };
  ask(`Undo what ${name} did?`, "Undo", undo, when);
}

/** @param {{device: string, name: string}} removed */
export function removedNode({ device, name }) {
  const see = button("See its changes", () => review(device, name), "quiet");
  const undo = button("It was stolen", () => askWhen(device, name), "quiet danger");
  return h("li", "", h("bdi", "grow", name), see, undo);
}

/** @type {(device: string, node?: HTMLElement) => void} */
function setReport(device, node) {
  reports.get(device)?.remove();
  if (node) reports.set(device, node);
}

/**
 * @param {string} device
 * @param {boolean} waits Whether the words hold only while its removal waits.
 * @param {...import("./dom.js").Child} words
 */
export function remind(device, waits, ...words) {
  forgetReminder(device);
  reminders.set(device, { node: notice(...words), waits });
}

/** @param {string} device */
export function forgetReminder(device) {
  reminders.get(device)?.node.remove();
  reminders.delete(device);
}

/** A removal can be made or declined on any device. */
const checkReminders = coalesce(async () => {
  const due = [...reminders].filter(([, it]) => it.waits);
  if (due.length === 0 || model.me.removing || !model.me.account_current) return;
  /** @type {import("./types").Proposal[]} */
  const waiting = await listProposals();
  for (const [device, reminder] of due) {
    const isAsked = waiting.some((it) => it.removes?.includes(device));
    if (isAsked || reminders.get(device) !== reminder) continue;
    forgetReminder(device);
  }
});
modelEvents.addEventListener("status", checkReminders);

/** @param {import("./types").Acts["acts"][number]} act */
function actNode({ at_ms, text, undone, obstacle }) {
  const fate = undone ? "Undone" : obstacle ? `Not undone: ${obstacle}` : "It stands";
  const about = h("small", obstacle ? "danger" : "", `${dayAndTime(at_ms)} · ${fate}`);
  return h("li", "", h("span", "grow lines", h("bdi", "", text), about));
}

/** @param {import("./types").Acts} report */
export function tellOfActs({ device, acts, more = 0, complete }) {
  const name = h("bdi", "", device.slice(0, 8));
  const called = () => name.textContent ?? "";
  const undone = acts.filter((it) => it.undone).length;
  const show = () =>
    dialog(`What ${called()} did`, (close) => {
      const undo = () => {
        close();
        askWhen(device, called());
      };
      const isOut = !model.me.removed && !model.me.members.includes(device);
      return [
        h("ul", "list", ...acts.map(actNode)),
        more > 0 && h("small", "", `And ${more} more.`),
        !complete && h("p", "danger", "This device could not catch up, so there may be more."),
        isOut && undone < acts.length && button("It was stolen", undo, "danger"),
      ];
    });
  const counts = ` made lately: ${acts.length + more}. Undone: ${undone}. `;
  setReport(device, notice("Changes that ", name, counts, button("See them", show)));
  deviceLabels().then((labels) => name.replaceChildren(deviceName(device, labels)), console.warn);
}
