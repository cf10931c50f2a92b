// Recovery shares: showing them once, replacing them, and leaving one with a friend.

import { all, one, save } from "./api.js";
import { ask, button, dialog, download, field, h, input, sharesInput, toast } from "./dom.js";

/**
 * @param {import("./types").Shares} made
 * @param {() => void} done
 */
export async function sharesView({ shares, need }, done) {
  /** @type {{kit: string}} */
  const { kit } = await one({ shares: { kit: { shares, need } } });
  await all({ shares: { shown: { shares } } });
  const print = () => {
    const page = h("pre", "kit", kit);
    document.body.append(page);
    addEventListener("afterprint", () => page.remove(), { once: true });
    window.print();
  };
  const why = `If you lose every device, any ${need} of these bring back your account and history. \
They are shown only now. Keep each in its own place.`;
  return h(
    "div",
    "stack",
    h("p", "", why),
    h("ol", "shares", ...shares.map((share) => h("li", "", h("code", "secret", share)))),
    h(
      "div",
      "row",
      button("Print the kit", print),
      button("Download the kit", () => download("lanternpost-kit.txt", kit)),
    ),
    button("I have saved them", done, "primary"),
  );
}

export function replaceShares() {
  const shares = sharesInput();
  const act = async () => {
    let close = () => {};
    const made = await one({ shares: { replace: { shares: shares.value } } });
    const view = await sharesView(made, () => close());
    dialog("Your new shares", (closeDialog) => {
      close = closeDialog;
      return [view];
    });
  };
  ask(
    "Replace the shares",
    "Replace",
    act,
    field("Current shares", shares, "They will stop working."),
  );
}

export function entrustShare() {
  const [name, share] = [input(), sharesInput()];
  const act = async () => {
    await save({ shares: { entrust: { name: name.value, share: share.value } } });
    toast("They now keep that share, on all their devices.");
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
  /** @type {import("./types").HeldShare} */
  const { share } = await one({ shares: { reveal: { name } } });
  const advice = "Hand it back in person or by voice. A message asking for it may be from a thief.";
  dialog(`The share of @${name}`, () => [h("code", "secret", share), h("p", "", advice)]);
}
