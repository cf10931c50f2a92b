// Times profiles, mentions and receipts: `node tests/timing-profiles.js PHOTO CHATS`.
// Set LANTERNPOST to a release build. It prints milliseconds, for an account that has written in that many groups.

import { entry, press, say } from "./harness.js";
import { Site } from "./site.js";

const [photo = "", count = "1"] = process.argv.slice(2);
const site = new Site();

/** @type {(what: string, act: (round: number) => unknown) => Promise<void>} */
async function time(what, act) {
  const all = [];
  for (let round = 0; round < 5; round++) {
    const began = performance.now();
    await act(round);
    all.push(Math.round(performance.now() - began));
  }
  console.log(what, ...all.sort((a, b) => a - b));
}

await site.start();
try {
  const run = (/** @type {string[]} */ ...args) => site.run("ada", args);
  for (const name of ["ada", "bob", "cy"]) site.signUp(name);
  for (const name of ["bob", "cy"]) site.run(name, ["contact", "add", "ada"]);
  let chat = "";
  for (let n = 0; n < Number(count); n++) {
    chat = JSON.parse(run("group", "create", `g${n}`, "bob", "cy")).chat;
    run("send", chat, "hello");
  }
  await time("send", () => run("send", chat, "hi bob"));
  await time("sync", () => run("sync"));
  await time("profile set", (n) => run("profile", "set", "--name", `A${n}`, "--picture", photo));
  await time("send with a profile", () => run("send", chat, "hi bob"));
  await time("send a mention", () => run("send", chat, "hi @bob"));
  await time("sync with a profile", () => run("sync"));
  await time("typing", (n) => run("typing", chat, ...(n % 2 ? ["--stop"] : [])));
  await time("receipts", () => run("receipts", chat));

  const browser = await site.browse("phone");
  await press(browser, "Link to my account");
  await browser.getByLabel("Your name").fill("ada");
  await press(browser, "Continue");
  run("device", "approve", await browser.locator("code.secret").innerText());
  for (const [kind, page] of Object.entries({ served: await site.open("ada"), browser })) {
    await entry(page, "g0").waitFor();
    await time(`${kind}: the whole profile form`, async (n) => {
      await press(page, "Your profile");
      await page.getByLabel("Display name").fill(`${kind} ${n}`);
      await page.getByLabel("Picture", { exact: true }).setInputFiles(photo);
      await press(page, "Save");
      await page.waitForFunction(() => !document.querySelector("dialog"));
    });
    await time(`${kind}: from a mention's command to the list`, async (n) => {
      const text = `@ada ${kind} ${n}`;
      site.run("bob", ["send", chat, text]);
      await page.waitForFunction((it) => document.body.textContent?.includes(it), text);
    });
    await entry(page, `g${Number(count) - 1}`).click();
    const reader = await site.owner("cy");
    reader.stdout?.resume();
    await time(`${kind}: from a send, through the reader's command, to the tick`, async (n) => {
      await say(page, `read ${kind} ${n}`);
      site.run("cy", ["sync"]);
      site.run("cy", ["read", chat]);
      const isRead = () => [...document.querySelectorAll(".receipt")].at(-1)?.matches(".read");
      await page.waitForFunction(isRead);
    });
  }
} finally {
  await site.stop();
}
