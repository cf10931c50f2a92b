// About one group: its members and admins, and the changes that the user may make to them.

import { NOT_BACKED_UP, one } from "./api.js";
import { exportButtons, flagButtons, personDetails } from "./details.js";
import {
  ask,
  button,
  dialog,
  field,
  fill,
  folded,
  form,
  h,
  input,
  notice,
  reconcile,
  toast,
} from "./dom.js";
import { doubtUntil } from "./doubts.js";
import { chatNamed, isShutOut, model, modelEvents, names } from "./model.js";
import { called, profileOf } from "./profiles.js";
import { checkResignations, tellAgain } from "./resignations.js";

/** More would make the dialog slow to draw. The search finds the rest. */
const MOST_ROWS = 100;
const MAY_WAIT = "Giving up an admin's post may take three days, in case a thief has the device.";
const SECONDS = "Another of your devices has asked for this too, so it may happen at once.";
const SUCCESSION =
  "You are its only admin, so whoever has been in it longest takes over. To choose, make someone an admin first.";

/** @param {unknown} group */
export async function changeGroup(group) {
  /** @type {{chat: string} & Partial<import("./types").Change>} */
  const { chat, status, backed_up } = await one({ group });
  if (status === "pending") await tellAgain(chat);
  if (backed_up === false) notice(NOT_BACKED_UP);
  if (status === "removing") notice("That is done, but the cluster’s backup lacks it so far.");
  return chat;
}

/** @param {string} chat */
function waitIn(chat) {
  const request = chatNamed(chat)?.resigning;
  return request && request.device !== model.me.device ? SECONDS : MAY_WAIT;
}

/** @type {(question: string, label: string, what: string, group: unknown, isDone?: () => boolean) => () => void} */
const confirmed = (question, label, what, group, isDone) => () => {
  const act = () =>
    changeGroup(group).catch((problem) => {
      if (isDone) doubtUntil(problem, isDone);
      throw problem;
    });
  ask(question, label, act, h("p", "", what));
};

/**
 * @param {string} chat
 * @param {string} name
 */
function appoint(chat, name) {
  const handsOver = h("input", { type: "checkbox" });
  const act = () =>
    changeGroup(
      handsOver.checked
        ? { hand_over: { chat, name } }
        : { admin: { add: { chat, people: [name] } } },
    );
  ask(
    `Make @${name} an admin?`,
    "Make admin",
    act,
    h("p", "", "They can then add and remove members, appoint admins and rename the group."),
    h("label", "choice", handsOver, "Hand over: I stop being an admin"),
    h("small", "", MAY_WAIT),
  );
}

/** @param {{chat: string, name: string, admin: boolean, mayChange: boolean, displayName: string}} member */
function memberNode({ chat, name, admin, mayChange, displayName }) {
  if (!name) return h("li", "muted", "Someone whose name has not come yet");
  const [other, them] = [name !== model.me.name, { chat, people: [name] }];
  const keeps = "They keep what they have, and get nothing new.";
  const isOut = () => !chatNamed(chat)?.members.some((it) => it.name === name);
  const remove = confirmed(`Remove @${name}?`, "Remove", keeps, { remove: them }, isOut);
  const [label, question, stays] = other
    ? ["Dismiss as admin", `Dismiss @${name} as an admin?`, "They stay in the group."]
    : ["Step down", "Step down as an admin?", "You stay in the group."];
  const demote = () => {
    const what = other ? stays : `${stays} ${waitIn(chat)}`;
    confirmed(question, label, what, { admin: { remove: them } })();
  };
  return h(
    "li",
    "",
    h("span", "grow", called(name, displayName), admin && h("small", "", " admin")),
    other && button("Verify", () => personDetails(name), "quiet"),
    mayChange && admin && button(label, demote, "quiet"),
    mayChange && !admin && button("Make admin", () => appoint(chat, name), "quiet"),
    mayChange && other && button("Remove", remove, "quiet danger"),
  );
}

/** @param {import("./types").Chat} group */
export function groupDetails(group) {
  const { chat } = group;
  const now = () => chatNamed(chat) ?? group;
  const rename = () => {
    const name = input({ value: now().title });
    const act = async () =>
      name.value.trim() === now().title || changeGroup({ rename: { chat, name: name.value } });
    ask("Rename the group", "Rename", act, field("Group name", name));
  };
  const kept = "You keep its history. Only an admin can add you again.";
  const leave = () => {
    const { members } = now();
    const isOnlyAdmin =
      members.length > 1 && members.every((it) => it.admin === (it.name === model.me.name));
    const isAdmin = members.some((it) => it.admin && it.name === model.me.name);
    const wait = isAdmin && members.length > 1 && waitIn(chat);
    const what = [kept, isOnlyAdmin && SUCCESSION, wait].filter(Boolean).join(" ");
    confirmed("Leave this group?", "Leave", what, { leave: { chat } }, () => now().left)();
  };
  const [renaming, leaving] = [
    button("Rename", rename),
    button("Leave the group", leave, "danger"),
  ];

  const people = input();
  const add = async () => {
    const typed = names(people.value);
    const present = now().members.filter(({ name }) =>
      typed.some((it) => folded(it.replace(/^@/, "")) === folded(name)),
    );
    await changeGroup({ add: { chat, people: typed } });
    for (const { name } of present) toast(`@${name} was in the group already.`);
    people.value = "";
  };
  const adding = form("Add", add, field("Add people", people, "They read from here on."));

  const hint = "Search members";
  const query = input({ type: "search", placeholder: hint, ariaLabel: hint, required: false });
  const [list, rest] = [h("ul", "list members"), h("small", "")];
  const node = dialog(group.title, (close) => [
    h("div", "row", renaming, leaving),
    flagButtons(chat, close),
    exportButtons(chat),
    adding,
    query,
    list,
    rest,
  ]);

  const draw = () => {
    const { title, members, seniors = [], left } = now();
    leaving.hidden = left || isShutOut();
    const mayChange =
      !leaving.hidden && members.some((it) => it.admin && it.name === model.me.name);
    renaming.hidden = adding.hidden = !mayChange;
    node.ariaLabel = title;
    node.querySelector("h2")?.replaceChildren(title);
    const wanted = folded(query.value.trim().replace(/^@/, ""));
    const named = members.map((it) => ({
      ...it,
      displayName: profileOf(it.name)?.display_name ?? "",
    }));
    const found = named.filter((it) => folded(`${it.name} ${it.displayName}`).includes(wanted));
    found.sort((a, b) => Number(b.admin) - Number(a.admin) || a.name.localeCompare(b.name));
    const rows = found
      .slice(0, MOST_ROWS)
      .map((it) => ({ ...it, chat, mayChange: mayChange && !seniors.includes(it.account) }));
    reconcile(list, rows, memberNode);
    const more = found.length - rows.length;
    fill(rest, more > 0 && `And ${more} more. Search to find them.`);
  };
  query.oninput = draw;
  modelEvents.addEventListener("chats", draw);
  node.addEventListener("close", () => modelEvents.removeEventListener("chats", draw));
  draw();
  checkResignations();
}
