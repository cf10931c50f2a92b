// Recovery shares: showing new ones until they are saved, replacing them, and leaving one with a friend.

import { all, Failed, one, save, warnings } from "./api.js";
import {
  ask,
  button,
  copyButton,
  describe,
  dialog,
  download,
  field,
  form,
  h,
  input,
  notice,
  sharesInput,
} from "./dom.js";
import { isTouch } from "./touch.js";

/** @typedef {import("./types").Shares} Shares */

/** The likeliest to work comes first. */
export const SHARE_STATES = {
  in_force: "It is in force.",
  unknown: "It may have been replaced.",
  replaced: "It has been replaced, and no longer works.",
};
const FATES = {
  in_force: "This device keeps them until you say that you have saved them.",
  prepared:
    "They start to work once you say that you have saved them. Until then, the old ones do.",
  unknown: "They may already have taken the old ones' place. Keep both sets, and confirm again.",
};

const NEVER_SEND =
  "Never send them to anyone who asks, not even a help desk. Whoever has them can take your account.";

/** The shares in force, from when they are typed until their successors are. It is never stored. */
let current = "";

const bare = (/** @type {string} */ text) => text.toLowerCase().replace(/[^a-z0-9]/g, "");

/**
 * New shares that the user has not yet said are saved.
 * @returns {Promise<Shares | undefined>}
 */
export async function unconfirmedShares() {
  return /** @type {Shares[]} */ (await all({ shares: "unconfirmed" }))[0];
}

/**
 * A share, with a way to put it somewhere by itself, such as a password manager.
 * @param {string} share
 * @param {number} at
 */
function shareNode(share, at) {
  const send = () =>
    navigator.share({ text: share }).catch((error) => {
      if (error.name !== "AbortError") throw error;
    });
  const ways = [
    copyButton(share, "Copy", "quiet"),
    "share" in navigator && button("Save to…", send, "quiet"),
  ];
  for (const way of ways) if (way) way.ariaLabel = `${way.textContent} share ${at + 1}`;
  return h("li", "", h("code", "secret", share), ...ways);
}

/**
 * @param {Shares} made
 * @param {() => void} done
 */
export async function sharesView({ shares, need, state }, done) {
  /** @type {{kit: string}} */
  const { kit } = await one({ shares: { kit: { shares, need } } });
  const old = sharesInput();
  const confirm = async () => {
    if (shares.some((it) => bare(old.value).includes(bare(it)))) {
      throw new Failed("These are the new shares. Give the ones that you had before.");
    }
    const replace = { confirm: { old: current || old.value, new: shares } };
    const asked = { shares: state === "in_force" ? { shown: { shares } } : replace };
    const said = await warnings(asked).catch(async (error) => {
      const now = await unconfirmedShares().catch(() => undefined);
      if (state === "prepared" && !(now?.state === state && now.shares[0] === shares[0])) {
        fate.textContent = why + FATES.unknown;
        keepOld.remove();
      }
      throw error;
    });
    current = "";
    if (state !== "in_force")
      notice("Your new shares are in force, and the old ones no longer work.");
    for (const warning of said) notice(describe(warning));
    done();
  };
  const abandon = async () => {
    await all({ shares: { abandon: { shares } } });
    current = "";
    done();
  };
  const print = () => {
    const page = h("pre", "kit", kit);
    document.body.append(page);
    addEventListener("afterprint", () => page.remove(), { once: true });
    window.print();
  };
  const why = `If you lose every device, any ${need} of these bring back your account and history. \
Keep each in its own place. `;
  const fate = h("p", "", why + FATES[state]);
  const keepOld = button("Keep the old ones", abandon, "quiet");
  return h(
    "div",
    "stack",
    fate,
    h("p", "danger", NEVER_SEND),
    h("ol", "shares", ...shares.map(shareNode)),
    isTouch() && h("p", "muted", "A copy that is only on this device is lost with it."),
    h(
      "div",
      "row",
      button("Print the kit", print),
      button("Download the kit", () => download("lanternpost-kit.txt", kit)),
    ),
    form(
      "I have saved them",
      confirm,
      state !== "in_force" && !current && field("Current shares", old),
    ),
    state === "prepared" && keepOld,
  );
}

/** @param {Shares} made */
export async function showNewShares(made) {
  let close = () => {};
  const view = await sharesView(made, () => close());
  const node = dialog("Your new shares", (closeDialog) => {
    close = closeDialog;
    return [view];
  });
  shownNew = { node, made };
}

/** @type {{node: HTMLDialogElement, made: Shares} | undefined} */
let shownNew;

/**
 * Closes the dialog of new shares if another tab or device has overtaken it.
 * @param {Shares | undefined} offered
 */
export function closeStaleShares(offered) {
  if (!shownNew?.node.open) return;
  const { node, made } = shownNew;
  if (made.shares[0] === offered?.shares[0] && made.key === offered?.key) return;
  // The user has pressed its button, and is told there what came of that.
  if (node.querySelector("[aria-busy], .problem:not(:empty)")) return;
  current = "";
  node.close();
  notice("Your shares have changed in another tab or on another device.");
}

export function replaceShares() {
  const shares = sharesInput();
  const quorum = input({ required: false, pattern: "\\s*\\d\\d?\\s*(/|of)\\s*\\d\\d?\\s*" });
  const act = async () => {
    const [need, of] = quorum.value.match(/\d+/g)?.map(Number) ?? [];
    const recovery = need === undefined ? null : { need, of };
    await all({ shares: { prepare: { shares: shares.value, recovery } } });
    current = shares.value;
    const made = await unconfirmedShares();
    if (made) await showNewShares(made);
  };
  ask(
    "Replace the shares",
    "Continue",
    act,
    field("Current shares", shares, "They work until you have saved the new ones."),
    field("How many it takes", quorum, "Such as 3 of 5. Leave it empty to keep it as it is."),
  );
}

/** @param {(command: unknown) => Promise<void>} run */
export function useShares(run) {
  const shares = sharesInput();
  const act = () => run({ shares: { use: { shares: shares.value } } });
  const hint = "This device stays. All your others are removed at once.";
  ask("Use your shares", "Remove the others", act, field("Recovery shares", shares, hint));
}

export function entrustShare() {
  const [name, share] = [input(), sharesInput()];
  const act = async () => {
    const warned = await save({ shares: { entrust: { name: name.value, share: share.value } } });
    for (const warning of warned) notice(describe(warning));
    notice("They now keep that share, on all their devices.");
  };
  const hint = "Only they can read it. Your own devices cannot.";
  ask(
    "Entrust a share",
    "Entrust",
    act,
    field("Who keeps it", name),
    field("One share", share, hint),
  );
}

/** @param {string} name */
export async function revealShare(name) {
  const held = /** @type {import("./types").HeldShare[]} */ (
    await all({ shares: { reveal: { name } } })
  );
  const states = Object.keys(SHARE_STATES);
  held.sort((a, b) => states.indexOf(a.state) - states.indexOf(b.state));
  const advice = "Hand it back in person or by voice. A message asking for it may be from a thief.";
  dialog(`The share of @${name}`, () => [
    ...held.flatMap(({ share, state, at_ms }) => [
      held.length > 1 && h("p", "", `Given on ${new Date(at_ms).toLocaleString()}`),
      state !== "in_force" && h("p", "danger", SHARE_STATES[state]),
      h("code", "secret", share),
    ]),
    h("p", "", advice),
  ]);
}
