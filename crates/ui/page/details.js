// About one conversation: who is in it, whether they are who they say, and its export.

import { NOT_BACKED_UP, one, printed } from "./api.js";
import { ask, button, dialog, download, field, form, h, input, toast } from "./dom.js";
import { chatNamed, model, names } from "./model.js";

/** @typedef {import("./types").Chat} Chat */

/** @param {string} [chat] Leave it out for all conversations. */
export function exportButtons(chat) {
  /** @type {(ending: string, accept: Parameters<typeof printed>[1]) => () => Promise<void>} */
  const as = (ending, accept) => async () => {
    const { text, isDone } = await printed({ export: { chat } }, accept);
    download(`lanternpost${isDone ? "" : "-incomplete"}.${ending}`, text);
    if (!isDone) toast("This export may lack messages, because the device could not catch up.");
  };
  return h(
    "div",
    "row",
    button("Export as text", as("txt", "text/plain")),
    button("Export as JSON", as("jsonl", "application/jsonl")),
  );
}

/** @param {string} name */
export async function personDetails(name) {
  /** @type {import("./types").Person} */
  const person = await one({ safety: { name } });
  const { standing } = person;
  const advice =
    "Compare this safety number with the one on their device, in person or by voice. It never changes.";
  dialog(`@${person.name}`, (close) => {
    /** @type {(label: string, command: unknown, className?: string) => HTMLElement} */
    const choice = (label, command, className) =>
      button(label, () => one(command).then(close), className);
    const choices = h(
      "div",
      "row",
      (standing === "stranger" || standing === "contact") &&
        choice("The numbers match", { safety: { name, verify: true } }, "primary"),
      standing === "stranger" && choice("Add to contacts", { contact: { add: { name } } }),
      (standing === "contact" || standing === "verified") &&
        choice("Forget", { contact: { remove: { name } } }),
      standing === "blocked"
        ? choice("Unblock", { unblock: { name } })
        : choice("Block", { block: { name } }, "danger"),
    );
    return [
      h("code", "secret", person.safety_number),
      h("p", "", standing === "verified" ? "✓ You have verified this safety number." : advice),
      person.name !== model.me.name && choices,
      chatNamed(`@${person.name}`) && exportButtons(`@${person.name}`),
    ];
  });
}

/** @param {Chat} group */
function groupDetails({ chat, title, members, left }) {
  const admin = members.some((member) => member.admin && member.name === model.me.name);
  dialog(title, (close) => {
    /** @param {unknown} group */
    const change = async (group) => {
      /** @type {Partial<import("./types").Change>} */
      const { status, backed_up } = await one({ group });
      if (backed_up === false) toast(NOT_BACKED_UP);
      if (status === "removing") toast("That is done, but the cluster’s backup lacks it so far.");
      close();
    };
    /** @type {(question: string, label: string, what: string, group: unknown) => () => void} */
    const confirmed = (question, label, what, group) => () =>
      ask(question, label, () => change(group), h("p", "", what));
    const remove = (/** @type {string} */ name) =>
      confirmed(`Remove @${name}?`, "Remove", "They keep what they have, and get nothing new.", {
        remove: { chat, people: [name] },
      });
    const leave = confirmed(
      "Leave this group?",
      "Leave",
      "You keep its history. Only an admin can add you again.",
      { leave: { chat } },
    );
    const people = input();
    const add = () => change({ add: { chat, people: names(people.value) } });
    const rows = members.map(({ name, admin: isAdmin }) => {
      const other = name !== model.me.name;
      return h(
        "li",
        "",
        h("span", "grow", `@${name}`, isAdmin && h("small", "", " admin")),
        other && button("Verify", () => personDetails(name), "quiet"),
        other && admin && button("Remove", remove(name), "quiet danger"),
      );
    });
    return [
      h("ul", "list", ...rows),
      admin && form("Add", add, field("Add people", people, "They read from here on.")),
      exportButtons(chat),
      !left && button("Leave the group", leave, "danger"),
    ];
  });
}

/** @param {string} name */
export async function details(name) {
  const chat = chatNamed(name);
  return chat?.group ? groupDetails(chat) : personDetails(name);
}
