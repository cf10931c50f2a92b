// Contacts, blocked accounts, and the shares that others have left here.

import { all, one } from "./api.js";
import { backLink } from "./chat.js";
import { exportButtons, personDetails } from "./details.js";
import { ask, button, coalesce, field, form, h, input, reconcile } from "./dom.js";
import { linkTo } from "./model.js";
import { called, editProfile, face, profileOf } from "./profiles.js";
import { privacySwitches } from "./receipts.js";
import { revealShare, SHARE_STATES } from "./shares.js";

/**
 * @param {string} title
 * @param {...HTMLElement} sections
 */
export function page(title, ...sections) {
  const header = h("header", "", backLink(), h("h2", { tabIndex: -1 }, title));
  return h("section", "page", header, h("div", "sections", ...sections));
}

/**
 * @param {string} title
 * @param {...import("./dom.js").Child} children
 */
export function section(title, ...children) {
  return h(
    "section",
    { className: "card stack", ariaLabel: title },
    h("h3", "", title),
    ...children,
  );
}

/** @param {import("./types").Person} person */
function personNode({ name, standing }) {
  const link = h("a", { href: linkTo(`@${name}`) }, called(name, profileOf(name)?.display_name));
  const text = h("span", "grow lines", link, h("small", "", standing));
  return h(
    "li",
    "",
    face(name),
    text,
    button("Details", () => personDetails(name), "quiet"),
  );
}

/** @param {import("./types").HeldShare} held */
function heldNode({ from, state }) {
  return h(
    "li",
    "",
    h("span", "grow lines", `@${from}`, h("small", "", SHARE_STATES[state])),
    button("Reveal", () => revealShare(from), "quiet"),
  );
}

/** @returns {import("./types").Pane} */
export function peoplePane() {
  const [people, held] = [h("ul", "list"), h("ul", "list")];
  const name = input();
  const privacy = privacySwitches();
  const refresh = coalesce(async () => {
    privacy.refresh();
    const saved = await all({ contact: "list" });
    reconcile(
      people,
      saved.map((it) => ({ ...it, profile: profileOf(it.name) })),
      personNode,
    );
    reconcile(held, await all({ shares: "held" }), heldNode);
  });
  const add = async () => {
    /** @type {import("./types").Person} */
    const person = await one({ safety: { name: name.value } });
    const save = async () => {
      await one({ contact: { add: { name: person.name } } });
      name.value = "";
    };
    if (person.standing !== "blocked") return save();
    const what = h("p", "", "You have blocked them. Adding them as a contact ends the block.");
    ask(`Unblock @${person.name}?`, "Unblock and add", save, what);
  };
  const node = page(
    "People",
    section("You", button("Edit your profile", editProfile)),
    section("Contacts and blocks", people, form("Add", add, field("Add a contact", name))),
    section("Privacy", ...privacy.nodes),
    section("Shares you keep for others", held),
    section("All your chats", exportButtons()),
  );
  refresh();
  return {
    node,
    refresh: async (changed) => (changed === "unsent" ? undefined : refresh()),
    focus: () => node.querySelector("h2")?.focus(),
  };
}
