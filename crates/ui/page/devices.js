// The account's devices: approving one, removing one, and signing what another has proposed.

import { deviceName, forgetReminder, hoursField, remind, removedNode, tellOfActs } from "./acts.js";
import { all, DiskFailed, hasFailed, inBrowser, listProposals, one, usable } from "./api.js";
import {
  ask,
  button,
  coalesce,
  copyButton,
  describe,
  dialog,
  field,
  fill,
  form,
  h,
  input,
  notice,
  reconcile,
  takeBack,
} from "./dom.js";
import { doubtUntil } from "./doubts.js";
import { frontChoice } from "./front.js";
import { storageState } from "./install.js";
import { keptLink, ownLink } from "./link.js";
import { lockButtons } from "./lock.js";
import { loadStatus, loneRemover, model } from "./model.js";
import { previewsButton, wakeupsState } from "./notify.js";
import { page, section } from "./people.js";
import { qrCode, scanButton } from "./scan.js";
import { entrustShare, replaceShares, SHARE_STATES, useShares } from "./shares.js";
import { withReserve } from "./storage.js";
import { dayAndTime } from "./time.js";

/** @typedef {import("./types").Device} Device */
/** @typedef {import("./types").Change} Change */
/** @typedef {import("./types").Proposal} Proposal */
/**
 * What the user last asked for here, and how it stands.
 * @typedef {object} Action
 * @property {string} what
 * @property {string[]} removes
 * @property {string} [proposal] What it waits as.
 * @property {() => Promise<Change>} [repeat] Set if its answer was lost.
 * @property {Error} [error] What was said of it then.
 * @property {Change["status"] | "asked" | "failed" | "unconfirmed"} status
 * @property {boolean} [isRemoval]
 */

const RECHECK_MS = 1000;
const ADD = "Add a device";
const NOT_BACKED_UP = " But the cluster’s backup has stopped, so a restore could undo it.";
const PROGRESS = {
  asked: "Waiting for the cluster…",
  done: "Done.",
  confirmed: "Removal confirmed, so nothing sent from now on can be read there.",
  removing: "Removing… The removal is stored, and is on its way to every conversation.",
  pending: "This has to wait. What you can do about it is shown above.",
};
const OUT = "This device is out. Only your others can tell when that is confirmed.";
const UNDONE = "Not confirmed. The device is still in the account. Remove it again.";
const OTHER_REMOVAL = "A removal is stored, and is still on its way to every conversation.";
const ANSWERED = "This device's vote is in. Open Devices on your others, and sign there too.";

const FROM_OUTSIDE =
  "No device in good standing asks for this. If a thief has that one, do not sign.";
const COMPARE =
  "The new device will read all your history. Sign only if it is your own, and shows this check code:";
const UNDO_ELSEWHERE =
  "This device is out, so it can undo nothing. If that one was stolen, say when under “Removed devices” on a device that is still in.";
const SETTLED = "This no longer waits. If it was made, it is under “Latest changes”.";

/** @type {Action | undefined} It outlasts the pane, since its answer may come after the user has left. */
let latest;
const progress = h("p", { className: "progress", role: "status" });
/** @type {Map<HTMLDialogElement, string[]>} The dialogs that ask about removals, with their devices. */
const questions = new Map();

/**
 * @param {string[]} devices
 * @param {HTMLDialogElement} question
 */
function closeWhenOut(devices, question) {
  if (devices.length > 0) questions.set(question, devices);
  question.addEventListener("close", () => questions.delete(question));
}

/**
 * @param {Action} action
 * @param {Action["status"]} status
 * @param {string} words
 */
function report(action, status, words) {
  action.status = status;
  if (action === latest) fill(progress, h("bdi", "", action.what), `: ${words}`);
}

/**
 * @param {Action} action
 * @param {Change} answer
 */
function reportAnswer(action, { status = "done", backed_up }) {
  const words = status === "confirmed" && !action.isRemoval ? PROGRESS.done : PROGRESS[status];
  report(action, status, words + (backed_up === false ? NOT_BACKED_UP : ""));
}

/**
 * Asks the device how a removal has ended. A status does not say whether the backup has it.
 * @param {Action} action
 * @param {boolean} areOut
 */
async function conclude(action, areOut) {
  if (!areOut) return report(action, "failed", UNDONE);
  // Repeating it also undoes the settings, if that was asked for.
  reportAnswer(action, await (action.repeat?.() ?? one({ device: "confirm" })));
  if (action.error) takeBack(action.error);
  if (action.status === "confirmed") for (const id of action.removes) forgetReminder(id);
}

function showLink() {
  const link = keptLink() ?? "";
  const how = `Scan this with the new device, or open the link there. Choose “Link to my account” and give the name ${model.me.name}. Then enter its code here.`;
  dialog("On the new device", () => [
    h("p", "", how),
    qrCode(link, "The cluster's link as a QR code"),
    copyButton(link, "Copy the link"),
  ]);
}

/** @returns {import("./types").Pane} */
export function devicesPane() {
  const [list, proposals, log] = [h("ul", "list"), h("ul", "list"), h("ul", "list log")];
  const withShares = button("Use my shares", () =>
    useShares(async (command) => void (await change("Remove all other devices", () => command))),
  );
  const toSign = section("Waiting for a signature", proposals, h("div", "row", withShares));
  const [stale, unfinished] = [h("p", "progress"), h("p", "progress")];
  const [entrusted, former] = [h("ul", "list"), h("ul", "list")];
  const removed = section("Removed devices", former);
  removed.classList.add("for-members");
  const [code, previews] = [input(), previewsButton()];
  /** @type {Map<string, string>} */
  const labels = new Map([["recovery", "the recovery shares"]]);
  const called = (/** @type {string} */ id) => deviceName(id, labels);
  const inWords = (/** @type {string} */ change) =>
    change
      .replace(/^add \w+ \((.*)\)$/s, "add $1")
      .replace(
        /\b[0-9a-f]{64}\b/g,
        (id) => called(id) + (id === model.me.device ? " (this device)" : ""),
      );

  /**
   * @param {string} what
   * @param {() => unknown} command It is asked for again if a removal has to be finished.
   * @param {string[]} [removes]
   */
  const change = async (what, command, removes = []) => {
    const isAnswer = model.me.removed;
    const run = async () => {
      /** @type {string[]} */
      const said = [];
      const step = () => all(command(), said);
      /** @type {(Change | import("./types").Acts)[]} */
      const lines = await (action.isRemoval ? withReserve(step) : step());
      for (const line of lines) if ("acts" in line) tellOfActs(line);
      const answer = /** @type {Change | undefined} */ (lines.find((it) => !("acts" in it)));
      if (!answer) throw new Error("The device gave no answer.");
      // The page has words of its own for a removal that is unfinished.
      const isOver = answer.status !== "pending" && answer.status !== "removing";
      if (removes.length > 0 && isOver) for (const warning of said) notice(warning);
      return answer;
    };
    /** @type {Action} */
    const action = { what, removes, isRemoval: /^(Sign “)?remove/i.test(what), status: "asked" };
    latest = action;
    report(action, "asked", PROGRESS.asked);
    try {
      const answer = await run();
      action.proposal = answer.proposal;
      if (isAnswer) report(action, "done", ANSWERED);
      else reportAnswer(action, answer);
      return answer.status;
    } catch (error) {
      Object.assign(action, { repeat: run, error });
      const areOut = () => removes.every((id) => !model.me.members.includes(id));
      if (removes.length > 0) doubtUntil(error, areOut);
      // The storage can fail after the cluster has taken the change.
      const isOver = hasFailed(error) && !(error instanceof DiskFailed);
      if (isOver) report(action, "failed", `Failed. ${describe(error)}`);
      else report(action, "unconfirmed", `Not confirmed. ${describe(error)}`);
      throw error;
    } finally {
      refresh();
    }
  };

  /**
   * A device's settings can be undone only once it is out.
   * @param {Device} it
   * @param {number} [hours]
   */
  const removeAndUndo = async (it, hours) => {
    const [{ device }, label] = [it, called(it.device)];
    const command = () => ({ device: { remove: { devices: [device], undo_hours: hours } } });
    const status = await change(`Remove ${label}`, command, [device]).catch((error) => {
      const again = button("Try again", () => remove(it, hours));
      if (hours)
        remind(device, false, `The settings that ${label} made are not undone yet. `, again);
      throw error;
    });
    if (!hours) return;
    if (status === "pending" || status === "removing") {
      const words = `This device will undo the settings that ${label} made, once it is removed.`;
      remind(device, true, words);
    } else forgetReminder(device);
  };

  /**
   * @param {Device} it
   * @param {number} [given] The hours of an earlier try.
   */
  const remove = async (it, given) => {
    const { device, this: own } = it;
    const label = called(device);
    /** @type {Promise<import("./types").RemovalPreview>} */
    const previewing = one({ device: { remove: { devices: [device], dry_run: true } } });
    // A thief can hold the preview back, so it gets little time. The removal reports any error.
    /** @type {Promise<undefined>} */
    const patience = new Promise((resolve) => setTimeout(resolve, 2000));
    const preview = await Promise.race([previewing.catch(() => undefined), patience]);
    const approved = preview?.approved.map((it) => it.label).join(", ");
    const [hours, when] = hoursField(false, given);
    const question = ask(
      `Remove ${label}?`,
      "Remove",
      () => removeAndUndo(it, hours.valueAsNumber || undefined),
      h("p", "", "It keeps what it already holds, but can read and send nothing new."),
      own &&
        h(
          "p",
          "danger",
          "This is the device you are using. You will need another, or your shares.",
        ),
      !own && (model.me.removed ? h("p", "", UNDO_ELSEWHERE) : when),
      !preview && h("p", "", "Afterwards, check that you know all your devices."),
      !!approved && h("p", "", "Check that you know the devices that it approved: ", approved),
    );
    closeWhenOut([device], question);
  };

  /** @param {Device} device */
  const rename = ({ label }) => {
    const name = input({ value: label });
    const act = () => one({ device: { rename: { label: name.value } } }).then(refresh);
    ask("Rename this device", "Rename", act, field("Its name", name));
  };

  /** @param {Device} device */
  const deviceNode = (device) => {
    const by = device.approved_by.filter((signer) => signer !== device.device).map(called);
    const about = `${device.device.slice(0, 8)} · ${by.length ? `approved by ${by.join(" and ")}` : "created the account"}`;
    const linkedAs = device.label !== device.linked_as && h("bdi", "", ` as ${device.linked_as}`);
    const name = h(
      "span",
      "",
      h("bdi", "title", device.label),
      device.this && h("small", "", " this device"),
    );
    const removal = Object.assign(
      button("Remove", () => remove(device), "quiet danger"),
      { ariaLabel: `Remove ${called(device.device)}` },
    );
    return h(
      "li",
      "",
      h("span", "grow lines", name, h("small", "", about, linkedAs)),
      !model.me.removed && device.this && button("Rename", () => rename(device), "quiet"),
      (!model.me.removed || loneRemover() === device.device) && removal,
    );
  };

  /** @param {Proposal} it */
  const signers = ({ signed_by, removed_signers, barred_signers }) => {
    const standing = (/** @type {string} */ id) =>
      removed_signers?.includes(id)
        ? " (removed)"
        : barred_signers?.includes(id)
          ? " (barred)"
          : "";
    return `signed by ${signed_by.map((id) => called(id) + standing(id)).join(" and ")}`;
  };

  /** @param {Proposal} it */
  const sign = (it) => {
    const { proposal: id, removes = [], check_code, from_outside } = it;
    const words = inWords(it.change);
    const command = { proposal: { sign: from_outside ? { id, anyway: true } : { id } } };
    const act = () => change(`Sign “${words}”`, () => command, removes);
    const question = ask(
      `Sign “${words}”?`,
      "Sign",
      act,
      h("p", "", `It is ${signers(it)}.`),
      from_outside && h("p", "danger", FROM_OUTSIDE),
      removes.length > 0 && h("p", "", "A removal can't be taken back."),
      check_code && h("p", "", COMPARE),
      check_code && h("code", "secret", check_code),
    );
    closeWhenOut(removes, question);
  };

  /** @param {Proposal} it */
  const proposalNode = (it) => {
    const { proposal: id, signed_by, removes, from_outside } = it;
    const words = inWords(it.change);
    const by = h("small", from_outside ? "danger" : "", signers(it));
    const text = h(
      "span",
      "grow lines",
      h("bdi", "", words),
      by,
      h("small", "", usable(it.advice)),
    );
    // Signing is how a device agrees to go, which is not what one that is barred came here for.
    if (model.me.barred_by && removes?.includes(model.me.device)) return h("li", "", text);
    const verb = from_outside && !it.barred ? "Dismiss" : "Decline";
    const drop = () => change(`${verb} “${words}”`, () => ({ proposal: { decline: { id } } }));
    const signing = button("Sign", () => sign(it), from_outside ? "quiet danger" : "primary");
    return h(
      "li",
      "",
      text,
      button(verb, drop, "quiet"),
      !signed_by.includes(model.me.device) && signing,
    );
  };

  /** @param {import("./types").Notice} notice */
  const noticeNode = ({ change, approved_by, at_ms }) =>
    h(
      "li",
      "",
      h(
        "span",
        "grow lines",
        h("bdi", "", inWords(change)),
        h("small", "", `by ${approved_by.map(called).join(" and ")}`),
      ),
      at_ms !== null && h("small", "", h("time", "", dayAndTime(at_ms))),
    );

  /** @param {import("./types").Entrusted} it */
  const entrustedNode = ({ to, number, state }) =>
    h(
      "li",
      "",
      h("span", "grow", `@${to} keeps ${number ? `share ${number}` : "a share"}`),
      h("small", "", SHARE_STATES[state]),
    );

  /** These need no cluster, so they are shown first. */
  const drawDevices = async () => {
    /** @type {[Device[], import("./types").Notice[]]} */
    const [devices, notices] = await Promise.all([all({ device: "list" }), all({ device: "log" })]);
    const named = notices.flatMap((notice) => Object.entries(notice.labels));
    for (const [device, label] of named) labels.set(device, label);
    for (const device of devices) labels.set(device.device, device.label);
    const known = model.me.account_current && !model.me.removed;
    fill(
      stale,
      !known && "This is the last list that this device knew. It may have changed since.",
    );
    // A place has come free, so a refusal for want of one no longer holds.
    if (devices.length < list.children.length) {
      approval.querySelector(".problem")?.replaceChildren();
      if (latest?.what === ADD && ["failed", "unconfirmed"].includes(latest.status)) fill(progress);
    }
    reconcile(
      list,
      devices.map((it) => ({
        ...it,
        removed: model.me.removed,
        names: [it.device, ...it.approved_by].map(called),
      })),
      deviceNode,
    );
    const gone = [...new Set(named.map(([id]) => id))]
      .filter((id) => devices.every((it) => it.device !== id))
      .reverse();
    reconcile(
      former,
      gone.map((device) => ({ device, name: called(device) })),
      removedNode,
    );
    removed.hidden = gone.length === 0;
    reconcile(log, notices.reverse().slice(0, 20), noticeNode);
    list.ariaBusy = log.ariaBusy = null;
    return devices;
  };

  const refresh = coalesce(async () => {
    // Only what is read after an action's answer says anything about that action.
    const [action, status] = [latest, latest?.status];
    const me = await withReserve(loadStatus);
    previews.draw();
    const devices = await withReserve(drawDevices);
    const isOut = (/** @type {string} */ id) => devices.every((it) => it.device !== id);
    for (const [question, removes] of questions) {
      if (removes.every(isOut) && !question.querySelector("[aria-busy]")) question.close();
    }
    const areOut = action !== undefined && action.removes.length > 0 && action.removes.every(isOut);
    const isOpen = status === "pending" || status === "unconfirmed";
    const awaited = status === "removing" || (isOpen && areOut) ? action : undefined;
    // Whatever it was waiting for has come, though that may not be confirmed for a while yet.
    if (awaited && areOut && me.removing) report(awaited, "removing", PROGRESS.removing);
    fill(unfinished, me.removing && !me.removed && latest?.status !== "removing" && OTHER_REMOVAL);
    // A device that is out, or behind, can't tell whether a removal has been confirmed.
    if (me.removed) return awaited && report(awaited, "done", OUT);
    const isUnfinished = me.removing || (awaited && !me.account_current);
    if (awaited && !isUnfinished) await conclude(awaited, awaited.removes.every(isOut));
    if (isUnfinished || awaited?.status === "removing") {
      clearTimeout(recheck);
      recheck = window.setTimeout(() => node.isConnected && refresh(), RECHECK_MS);
    }
    refreshProposals();
  });
  let recheck = 0;

  /** This waits for the cluster, so it holds up nothing else. */
  const refreshProposals = coalesce(async () => {
    if (!node.isConnected || model.me.removed) return;
    if (!model.me.account_current && !model.me.barred_by) return;
    const pending = latest?.status === "pending" ? latest : undefined;
    /** @type {import("./types").Proposal[]} */
    const waiting = await listProposals();
    const named = waiting.map((it) => ({ ...it, words: inWords(it.change) }));
    reconcile(proposals, named, proposalNode);
    toSign.hidden = waiting.length === 0;
    const isLeft = (/** @type {Proposal} */ it) =>
      pending &&
      (it.proposal === pending.proposal || it.removes?.some((id) => pending.removes.includes(id)));
    if (pending?.status !== "pending" || waiting.some(isLeft)) return;
    report(pending, pending.removes.length > 0 ? "unconfirmed" : "done", SETTLED);
  });

  const redraw = coalesce(async () => void (await drawDevices()));
  const refreshEntrusted = coalesce(async () => {
    if (!model.me.removed) reconcile(entrusted, await all({ shares: "entrusted" }), entrustedNode);
    entrusted.hidden = !entrusted.firstChild;
  });

  const approve = async () => {
    await change(ADD, () => ({ device: { approve: { code: [code.value] } } }));
    code.value = "";
  };
  const rotate = () =>
    change("Rotate the keys", () => "rotate").then(() => progress.scrollIntoView());
  const atRest = model.me.encrypted
    ? "This device's keys and history are encrypted on its disk."
    : `This device's files are not encrypted. To fix that, stop Lanternpost and run: ${model.about.protect}`;
  const hint = "Enter only a code that a device of your own shows. It will read all your history.";
  const approval = form(
    "Approve",
    approve,
    field("Link code", code, hint),
    scanButton("Scan the code", code),
  );
  const adding = section(
    ADD,
    keptLink() && button("Show the link to open on it", showLink),
    approval,
  );
  adding.classList.add("for-members");
  const node = page(
    "Devices",
    toSign,
    section("Your devices", stale, unfinished, progress, list),
    removed,
    adding,
    section(
      "Keys and recovery",
      h("p", "muted", atRest),
      entrusted,
      h(
        "div",
        "row",
        button("Entrust a share", entrustShare, "for-members"),
        button("Replace the shares", replaceShares, "for-members"),
        button("Rotate the keys", rotate, "for-members"),
        ...lockButtons(),
      ),
    ),
    ...(inBrowser ? [section("Notifications", wakeupsState, h("div", "row", previews.node))] : []),
    ...(inBrowser ? [section("Storage", storageState())] : []),
    ...(inBrowser && !ownLink() ? [section("Connection", frontChoice())] : []),
    section("Latest changes", log),
  );
  toSign.hidden = entrusted.hidden = removed.hidden = true;
  list.ariaBusy = log.ariaBusy = "true";
  refresh();
  refreshEntrusted();
  return {
    node,
    async refresh(changed) {
      if (changed === "unsent") return;
      // New labels and entrusted shares come as messages.
      refreshEntrusted();
      await (changed === "account" ? refresh() : redraw());
    },
    focus: () => node.querySelector("h2")?.focus(),
  };
}
