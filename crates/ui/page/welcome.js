// The first run: sign up, link or recover.

import { hasFailed, inBrowser, NoAnswer, one, stream } from "./api.js";
import {
  button,
  copyButton,
  describe,
  field,
  fill,
  form,
  h,
  input,
  insist,
  sharesInput,
  toast,
} from "./dom.js";
import { installSteps, mustInstallFirst } from "./install.js";
import {
  checkAllowed,
  forgetInvitation,
  givenLink,
  hostOf,
  invites,
  joinBy,
  offeredLink,
  termsOf,
} from "./link.js";
import { model } from "./model.js";
import { qrCode, scanButton } from "./scan.js";
import { sharesView, unconfirmedShares } from "./shares.js";
import { isTouch } from "./touch.js";

/** Holds a link that waits for approval, so that a reload goes on with it. */
const LINKING = "linking";
/** The state of the history's entry for any step after the first. */
const STEP = "step";
const NO_INVITATION = "This cluster needs an invitation. Ask its operator for one.";
const UNANSWERED =
  "The cluster did not answer, so this may or may not have been done. Press Continue again to finish it.";
const EVICTED =
  "Was your account here before? Then the browser has erased its data. Link or recover, and your history comes back.";
const BAD_INVITATION =
  "This invitation is mistyped, or is for another name or cluster. Check those, or ask for a new one.";

/**
 * @param {string} title
 * @param {...import("./dom.js").Child} children
 */
export function card(title, ...children) {
  const icon = h("img", { src: "/icon.svg", alt: "", width: 48, height: 48 });
  return h(
    "main",
    "welcome",
    h("div", "card stack", icon, h("h1", { tabIndex: -1 }, title), ...children),
  );
}

/**
 * Ends once the user has saved the shares of a sign-up, however often the page is reloaded first.
 * @param {HTMLElement} root
 */
export async function firstShares(root) {
  const made = await insist(unconfirmedShares);
  if (made?.state !== "in_force") return;
  await new Promise((done, fail) => {
    const show = (/** @type {HTMLElement} */ view) =>
      fill(root, card("Save your recovery shares", view));
    sharesView(made, () => done(undefined)).then(show, fail);
  });
}

/**
 * Ends once the device has an account, whether or not this tab got it one.
 * @param {HTMLElement} root
 * @param {Promise<void>} joined
 * @returns {Promise<void>}
 */
export async function welcome(root, joined) {
  const offered = model.about.cluster ?? offeredLink();
  const host = hostOf(offered);
  const file = input({ type: "file", accept: ".json,application/json", required: false });
  const typed = input({ required: inBrowser });
  const label = input({ value: model.about.label, pattern: ".*\\S.*" });
  const name = input({ value: termsOf(offered ?? "").get("name") ?? "" });
  /** @param {(terms: object) => Promise<unknown>} act */
  const joining = async (act) => {
    const cluster = offered || (await file.files?.[0]?.text()) || typed.value.trim();
    if (!cluster) throw new Error("Give the cluster's link, or its file.");
    checkAllowed(cluster);
    await joinBy(cluster, () => act({ cluster_json: cluster, device: label.value }));
  };

  /** @type {typeof card} */
  const show = (title, ...children) => {
    const node = card(title, ...children);
    fill(root, node);
    const first = node.querySelector(isTouch() ? "h1" : "input, textarea, button");
    /** @type {HTMLElement | null} */ (first)?.focus();
    return node;
  };

  /** @type {Promise<unknown>} A sign-up or a recovery goes on for a while after the device has joined. */
  let working = Promise.resolve();
  /** @param {unknown} command */
  const join = (command) => {
    working = one(command);
    return working.catch((error) => {
      if (hasJoined) throw error;
      working = Promise.resolve();
      // The device's own words send the user to a status that this page can't show yet.
      throw error instanceof NoAnswer && !hasFailed(error) ? new Error(UNANSWERED) : error;
    });
  };

  /**
   * @param {string} title
   * @param {() => Promise<unknown>} act
   * @param {...import("./dom.js").Child} fields
   */
  const step = (title, act, ...fields) => {
    const cluster = [
      field("Cluster link", typed, "From its operator, or under Devices on another of yours."),
      scanButton("Scan the link", typed),
      !inBrowser && field("Cluster file", file, "Its cluster.json, if you have no link."),
    ];
    const rest = [field("This device's name", label), ...(offered ? [] : cluster)];
    show(title, form("Continue", act, ...fields, ...rest), button("Back", back, "quiet"));
    // The back gesture then leads to the choice, and not out of the app.
    history.pushState(STEP, "");
  };
  const back = () => (history.state === STEP ? history.back() : choose());

  const signUp = () => {
    const invitation = input({ required: false });
    const act = async () =>
      joining((terms) =>
        join({ signup: { ...terms, name: name.value, invitation: invitation.value || null } }),
      ).catch((error) => {
        // The device's own words name an option of the command line.
        if (!describe(error).includes("--invitation")) throw error;
        throw new Error(
          invitation.value.trim() || invites(offered ?? typed.value)
            ? BAD_INVITATION
            : NO_INVITATION,
        );
      });
    const invited = [
      field("Invitation", invitation, "Its link or code, if the cluster asks for one."),
      scanButton("Scan an invitation", invitation),
    ];
    const own = field("Your name", name, "People write to you by it.");
    step(
      "Create an account",
      act,
      own,
      ...(invites(offered) || (inBrowser && !offered) ? [] : invited),
    );
  };

  /** @type {AbortController | undefined} */
  let linking;
  /** @param {unknown} link */
  const awaitApproval = async (link) => {
    const cancel = new AbortController();
    linking = cancel;
    const problem = h("p", { className: "problem", role: "alert" });
    /** @param {{code?: string, check_code?: string, message?: string}} line */
    const onLine = ({ code, check_code, message }) => {
      if (message !== undefined) fill(problem, describe(message));
      if (code === undefined) return;
      sessionStorage.setItem(LINKING, JSON.stringify(link));
      show(
        "Approve this device",
        h("p", "", "On a device that is already linked, open Devices, and scan or type this code."),
        qrCode(code, "The link code as a QR code"),
        h("code", "secret", code),
        copyButton(code),
        h("p", { className: "waiting", role: "status" }, "Waiting for approval…"),
        problem,
        h(
          "p",
          "",
          "If a second device must sign, it shows this check code: ",
          h("b", "check-code", check_code),
        ),
        h("small", "", "An account holds twelve devices. If yours is full, remove one first."),
        button("Back", back, "quiet"),
      );
    };
    await stream({ link }, onLine, cancel.signal).catch((error) => {
      if (cancel.signal.aborted) return;
      if (name.isConnected) throw error;
      // A reload ends the stream with a TypeError, and the link must outlast that.
      if (error instanceof TypeError || hasJoined) return;
      // The code stays good while the device is stopped.
      if (describe(error).includes("device was closed")) return;
      sessionStorage.removeItem(LINKING);
      show("Not linked", h("p", "problem", describe(error)), button("Back", back));
    });
  };

  const link = () => {
    const act = () => joining((terms) => awaitApproval({ ...terms, name: name.value }));
    step("Link this device", act, field("Your name", name));
  };

  const recover = () => {
    const shares = sharesInput();
    const act = () => joining((terms) => join({ recover: { ...terms, shares: shares.value } }));
    const hint = "Type them, or paste the kit. All your other devices will be removed.";
    step("Recover your account", act, field("Recovery shares", shares, hint));
  };

  const choose = () => {
    linking?.abort();
    sessionStorage.removeItem(LINKING);
    show(
      "Lanternpost",
      h("p", "muted", "Private messages, on all of your devices. Your keys stay on them."),
      host && h("p", "", invites(offered) ? "You are invited to " : "On ", h("b", "", host), "."),
      button("Create an account", signUp, "primary"),
      button("Link to my account", link),
      button("Recover my account", recover),
      inBrowser && h("small", "", EVICTED),
    );
  };

  const install = () => {
    const steps = installSteps(givenLink());
    show("First, install the app", ...steps, button("Stay in the browser", choose, "quiet"));
  };

  let hasJoined = false;
  const waiting = sessionStorage.getItem(LINKING);
  if (mustInstallFirst() && !waiting) install();
  else choose();
  addEventListener("popstate", choose);
  if (waiting) awaitApproval(JSON.parse(waiting));
  await joined;
  hasJoined = true;
  removeEventListener("popstate", choose);
  if (history.state === STEP) history.back();
  forgetInvitation();
  sessionStorage.removeItem(LINKING);
  await working.catch(toast);
}
