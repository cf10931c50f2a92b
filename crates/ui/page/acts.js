// What a removed device did lately, as the device reports it.

import { button, dialog, h, notice } from "./dom.js";
import { dayAndTime } from "./time.js";

/** @param {import("./types").Acts["acts"][number]} act */
function actNode({ at_ms, text, undone, obstacle }) {
  const fate = undone ? "Undone" : obstacle ? `Not undone: ${obstacle}` : "It stands";
  const about = h("small", obstacle ? "danger" : "", `${dayAndTime(at_ms)} · ${fate}`);
  return h("li", "", h("span", "grow lines", h("bdi", "", text), about));
}

/** @param {import("./types").Acts} report */
export function tellOfActs({ acts, more = 0, complete }) {
  const show = () =>
    dialog("What that device did", () => [
      h("ul", "list", ...acts.map(actNode)),
      more > 0 && h("small", "", `And ${more} more.`),
      !complete && h("p", "danger", "This device could not catch up, so there may be more."),
    ]);
  const undone = acts.filter((it) => it.undone).length;
  notice(
    `Changes that the removed device made lately: ${acts.length + more}. Undone: ${undone}. `,
    button("See them", show),
  );
}
