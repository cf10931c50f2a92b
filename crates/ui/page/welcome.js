// The first run: sign up, link or recover.

import { one, request, stream } from "./api.js";
import { button, field, fill, form, h, input, sharesInput, toast } from "./dom.js";
import { sharesView } from "./shares.js";

/**
 * @param {string} title
 * @param {...import("./dom.js").Child} children
 */
export function card(title, ...children) {
  const icon = h("img", { src: "/icon.svg", alt: "", width: 48, height: 48 });
  return h("main", "welcome", h("div", "card stack", icon, h("h1", "", title), ...children));
}

/**
 * Ends once the device has an account and the user has seen all that they must.
 * @param {HTMLElement} root
 * @returns {Promise<void>}
 */
export async function welcome(root) {
  const offered = await (await request("/api/cluster")).text();
  const file = input({ type: "file", accept: ".json,application/json" });
  const label = input({ value: "computer" });
  const name = input();
  const joining = async () => ({
    cluster_json: offered || (await file.files?.[0]?.text()),
    device: label.value,
  });

  /** @type {typeof card} */
  const show = (title, ...children) => {
    const node = card(title, ...children);
    fill(root, node);
    /** @type {HTMLElement | null} */ (node.querySelector("input, textarea, button"))?.focus();
    return node;
  };

  return new Promise((done) => {
    /**
     * @param {string} title
     * @param {() => Promise<unknown>} act
     * @param {...HTMLElement} fields
     */
    const step = (title, act, ...fields) => {
      const cluster =
        !offered && field("Cluster file", file, "The cluster.json from its operator.");
      const rest = [field("This device's name", label), cluster];
      show(title, form("Continue", act, ...fields, ...rest), button("Back", choose, "quiet"));
    };

    const signUp = () => {
      const invitation = input({ required: false });
      const act = async () => {
        const signup = {
          ...(await joining()),
          name: name.value,
          invitation: invitation.value || null,
        };
        show("Save your recovery shares", await sharesView(await one({ signup }), done));
      };
      const invited = field("Invitation", invitation, "Only if the cluster asks for one.");
      step(
        "Create an account",
        act,
        field("Your name", name, "People write to you by it."),
        invited,
      );
    };

    const link = () => {
      const cancel = new AbortController();
      /** @param {{code?: string, event?: string}} line */
      const onLine = ({ code, event }) => {
        if (event === "linked") done();
        if (code === undefined) return;
        const back = () => {
          cancel.abort();
          choose();
        };
        show(
          "Approve this device",
          h("p", "", "On a device that is already linked, open Devices and enter this code."),
          h("code", "secret", code),
          button("Copy", () => navigator.clipboard.writeText(code)),
          h("p", { className: "waiting", role: "status" }, "Waiting for approval…"),
          button("Back", back, "quiet"),
        );
      };
      const act = async () => {
        await stream(
          { link: { ...(await joining()), name: name.value } },
          onLine,
          cancel.signal,
        ).catch((error) => {
          if (name.isConnected) throw error;
          if (!cancel.signal.aborted) toast(error);
        });
      };
      step("Link this device", act, field("Your name", name));
    };

    const recover = () => {
      const shares = sharesInput();
      const act = async () => {
        await one({ recover: { ...(await joining()), shares: shares.value } });
        done();
      };
      const hint = "Type them, or paste the kit. All your other devices will be removed.";
      step("Recover your account", act, field("Recovery shares", shares, hint));
    };

    const choose = () => {
      show(
        "Lanternpost",
        h("p", "muted", "Private messages, on all of your devices. Your keys stay on them."),
        button("Create an account", signUp, "primary"),
        button("Link to my account", link),
        button("Recover my account", recover),
      );
    };
    choose();
  });
}
