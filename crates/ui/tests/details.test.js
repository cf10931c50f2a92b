// Small things that a user meets: narrow screens, accents, recordings and stale dialogs.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  choose,
  entry,
  message,
  openDevices,
  PHONE,
  press,
  readable,
  Stage,
  shot,
  until,
} from "./harness.js";

/** @typedef {import("playwright-core").Page} Page */

const stage = new Stage();
before(async () => {
  await stage.start();
  stage.signUp("bob");
});
after(() => stage.stop());

/** @param {string} me */
async function chatWithBob(me) {
  stage.signUp(me);
  const { id } = JSON.parse(stage.run(me, ["send", "@bob", "hello"]));
  const page = await stage.open(me);
  await entry(page, "@bob").click();
  await message(page, "hello").waitFor();
  return { page, id };
}

test("a junior admin is offered nothing against a senior, finds names without accents, and renames only to a new name", async () => {
  for (const name of ["ada", "cy"]) stage.signUp(name);
  const { chat } = JSON.parse(stage.run("ada", ["group", "create", "Café", "bob", "cy"]));
  stage.run("ada", ["group", "admin", "add", chat, "cy"]);
  stage.run("ada", ["profile", "set", "--name", "José"]);
  stage.run("ada", ["send", chat, "welcome"]);
  stage.run("ada", ["sync"]);
  stage.run("cy", ["send", chat, "thanks"]);
  stage.run("cy", ["contact", "add", "ada"]);
  const page = await stage.open("cy");
  await page.getByLabel("Search").fill("cafe");
  await entry(page, "Café").click();
  await press(page, "Details");
  const buttons = (/** @type {string} */ name) =>
    page.getByRole("listitem").filter({ hasText: name }).getByRole("button").allInnerTexts();
  assert.deepEqual(await buttons("@ada"), ["Verify"]);
  assert.deepEqual(await buttons("@bob"), ["Verify", "Make admin", "Remove"]);
  await shot(page, "junior-admin");
  await page.getByLabel("Search members").fill("jose");
  await readable(page.getByRole("dialog").locator(".display-name", { hasText: "José" }));
  await press(page, "Rename");
  await page.getByLabel("Group name").press("Enter");
  await page.getByLabel("Rename the group").waitFor({ state: "detached" });
  assert.doesNotMatch(stage.run("cy", ["group", "log", chat]), /renamed/);
});

test("nothing runs off a screen of 320 pixels, and a long name leaves room for the chat", async () => {
  stage.signUp("dee");
  stage.run("dee", ["group", "create", "Long ".repeat(50).trim(), "bob"]);
  const page = await stage.open("dee", { ...PHONE, viewport: { width: 320, height: 560 } });
  await page.getByRole("navigation").getByRole("link").click();
  await page.getByText("Group of 2").waitFor();
  assert(((await page.locator("main header").boundingBox())?.height ?? Infinity) < 100);
  await shot(page, "narrow-chat");
  await page.getByLabel("Back to chats").click();
  const overhang = () =>
    page
      .locator(".card, .card *")
      .evaluateAll((all) =>
        all
          .filter((it) => it.getBoundingClientRect().right > 320)
          .map((it) => it.outerHTML.slice(0, 80)),
      );
  await openDevices(page);
  await shot(page, "narrow-devices");
  assert.deepEqual(await overhang(), []);
  await page.getByLabel("Back to chats").click();
  await page.getByRole("link", { name: "People" }).click();
  await page.getByText("Edit your profile").waitFor();
  assert.deepEqual(await overhang(), []);
});

test("a recording outlasts its dialog, an empty one is not offered, and only one plays", async () => {
  const { page } = await chatWithBob("eli");
  await page.evaluate(() => {
    navigator.mediaDevices.getUserMedia = async () => {
      const sound = new AudioContext();
      const [tone, microphone] = [sound.createOscillator(), sound.createMediaStreamDestination()];
      tone.connect(microphone);
      tone.start();
      return microphone.stream;
    };
  });
  for (const caption of ["first", "second"]) {
    await press(page, "Attach");
    await press(page, "Record a voice note");
    await page.getByText(/Recording: [1-9]/).waitFor();
    await page.keyboard.press("Escape");
    await press(page, "Get it back");
    await page.getByLabel("Caption").fill(caption);
    await press(page.getByRole("dialog"), "Send");
    await message(page, caption).waitFor();
  }
  for (const caption of ["first", "second"]) {
    await press(message(page, caption), "Play voice-note.webm");
    const player = message(page, caption).locator("audio");
    await player.evaluate((it) =>
      Object.assign(/** @type {HTMLAudioElement} */ (it), { loop: true }).play(),
    );
  }
  const paused = () =>
    page.locator("audio").evaluateAll((all) => all.map((it) => Reflect.get(it, "paused")));
  await until(async () => String(await paused()) === "true,false");

  await page.evaluate("void (MediaRecorder.prototype.start = function () { this.onstop(); })");
  await press(page, "Attach");
  await press(page, "Record a voice note");
  await readable(page.getByText("Nothing was recorded."));
  assert.equal(await page.getByRole("dialog").count(), 0);
});

test("the question about a deletion closes when another device has made it", async () => {
  const { page, id } = await chatWithBob("fay");
  await message(page, "hello").press("Delete");
  await page.getByRole("dialog").waitFor();
  stage.run("fay", ["delete", "@bob", id]);
  await page.getByRole("dialog").waitFor({ state: "detached" });
});

test("new shares are no longer shown once others have been put in force", async () => {
  const shares = stage.signUp("gus").join("\n");
  stage.link("gus", "gus2");
  const page = await stage.open("gus");
  await openDevices(page);
  await press(page, "Replace the shares");
  await page.getByLabel("Current shares").fill(shares);
  await press(page, "Continue");
  await page.getByLabel("Your new shares").waitFor();
  assert.match(await page.locator(".shares code").first().innerText(), /^acquire /);
  await shot(page, "new-shares");
  stage.run("gus2", ["shares", "replace"], shares);
  await page.getByLabel("Your new shares").waitFor({ state: "detached" });
});

test("a tall picture can be enlarged", async () => {
  stage.signUp("hal");
  stage.run("hal", ["send", "@bob", "hello"]);
  const page = await stage.open("hal", PHONE);
  await entry(page, "@bob").click();
  const tall = await stage.blank({ viewport: { width: 600, height: 4000 } });
  await tall.setContent(`<h1>${"A long page. ".repeat(300)}</h1>`);
  await choose(page, { name: "tall.png", mimeType: "image/png", buffer: await tall.screenshot() });
  await press(page.getByRole("dialog"), "Send");
  await press(page.locator("article"), "Show tall.png");
  const height = async () => (await page.locator(".viewer img").boundingBox())?.height ?? 0;
  assert((await height()) < 760);
  await press(page, "Enlarge");
  assert((await height()) > 2000);
  await shot(page, "enlarged");
  await readable(page.getByRole("button", { name: "Close" }));
});
