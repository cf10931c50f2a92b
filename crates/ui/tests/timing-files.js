// Times files in both kinds of page: `node tests/timing-files.js PHOTO`. Set LANTERNPOST to a release build.
// It prints the milliseconds from Send until the tick, and from Save until the browser has the file.

import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { entry, press, say } from "./harness.js";
import { Site } from "./site.js";

const site = new Site();

/**
 * Runs in the page. Presses a button, and waits until `goal` is there and no button is busy.
 * @param {HTMLElement} button
 * @param {string} goal
 */
async function timePress(button, goal) {
  const began = performance.now();
  button.click();
  while (!document.querySelector(goal) || document.querySelector("button[aria-busy]")) {
    await new Promise((resolve) => setTimeout(resolve));
  }
  return Math.round(performance.now() - began);
}

await site.start();
try {
  for (const name of ["bob", "served"]) site.signUp(name);
  const files = { photo: readFileSync(process.argv[2] ?? ""), large: randomBytes(100 * 2 ** 20) };
  for (const me of ["served", "browser"]) {
    const page = me === "served" ? await site.open(me) : (await site.join(me)).page;
    site.run("bob", ["send", `@${me}`, "hello"]);
    await entry(page, "@bob").click();
    await say(page, "hi");
    for (const [kind, contents] of Object.entries(files)) {
      for (const name of [1, 2, 3].map((round) => kind + round)) {
        writeFileSync(join(site.folder, name), contents);
        await press(page, "Attach");
        const [chooser] = await Promise.all([
          page.waitForEvent("filechooser"),
          press(page, "Choose files"),
        ]);
        await chooser.setFiles(join(site.folder, name));
        if (kind === "photo") await page.locator("dialog img").waitFor();
        const saver = `article [aria-label="Save ${name}"]`;
        const up = await page.locator("dialog .primary").evaluate(timePress, saver);
        console.log(me, name, { up, down: await page.locator(saver).evaluate(timePress, saver) });
      }
    }
  }
} finally {
  await site.stop();
}
