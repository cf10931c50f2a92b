// Files, in both kinds of page.

import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { readdirSync, readFileSync, truncateSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { box, choose, entry, message, press, say, shot, until } from "./harness.js";
import { killBrowser, Site } from "./site.js";

/** @typedef {import("playwright-core").Page} Page */

const PHOTO = readFileSync(new URL("../../client/tests/images/place.jpg", import.meta.url));
const VIDEO = readFileSync(new URL("../../client/tests/images/place.mp4", import.meta.url));
const site = new Site();
before(async () => {
  await site.start();
  for (const name of ["bob", "carol"]) site.signUp(name);
});
after(() => site.stop());

/**
 * @param {Page} page
 * @param {string} caption
 */
async function confirm(page, caption) {
  await page.getByLabel("Caption").fill(caption);
  await press(page.locator("dialog"), "Send");
  await page.locator("dialog").waitFor({ state: "detached" });
}

/**
 * @param {Page} page
 * @param {string} name
 */
async function saved(page, name, within = "article") {
  const saving = press(page.locator(within), `Save ${name}`);
  const [download] = await Promise.all([page.waitForEvent("download"), saving]);
  assert.equal(download.suggestedFilename(), name);
  return readFileSync(await download.path());
}

for (const me of ["served", "browser"]) {
  describe(`in the ${me} page`, () => {
    /** @type {Page} */
    let page;
    /** @type {(name: string, contents: string | Buffer, caption: string) => string} */
    const bobSends = (name, contents, caption) => {
      const path = join(site.folder, name);
      writeFileSync(path, contents);
      return JSON.parse(site.run("bob", ["send", `@${me}`, "--file", path, caption])).id;
    };
    const received = (who = "bob") => {
      const { id } = JSON.parse(site.run(who, ["history", `@${me}`, "--last", "1"]));
      const path = join(site.folder, randomUUID());
      site.run(who, ["download", `@${me}`, id, "--to", path]);
      return readFileSync(path);
    };

    test("a chosen photo has a thumbnail, opens, and has lost its location", async () => {
      if (me === "served") site.signUp(me);
      page = me === "served" ? await site.open(me) : (await site.join(me)).page;
      for (const name of ["carol", "bob"]) {
        site.run(name, ["send", `@${me}`, `from ${name}`]);
        await entry(page, `@${name}`).click();
        await message(page, `from ${name}`).waitFor();
        await say(page, "hello");
      }
      await choose(page, { name: "view.jpg", mimeType: "image/jpeg", buffer: PHOTO });
      await page.locator("dialog img").waitFor();
      await shot(page, "send-a-file");
      await confirm(page, "the view");
      await message(page, "the view").locator("img").waitFor();
      const got = received();
      assert(got.includes("Pinhole") && !got.includes("Hiddenville"));
      await press(message(page, "the view"), "Show view.jpg");
      const width = await page
        .locator("dialog img")
        .evaluate((it) => Reflect.get(it, "naturalWidth"));
      assert.equal(width, 32);
      await press(page, "Close");

      await choose(page, { name: "exact.jpg", mimeType: "image/jpeg", buffer: PHOTO });
      await page.getByLabel("where it was taken").check();
      await confirm(page, "find me");
      await message(page, "find me").waitFor();
      assert(received().equals(PHOTO));
    });

    test("a video has lost its position, and plays in place", async () => {
      // The position of a second copy lies across the end of the first piece.
      const position = "+48.8584+002.2945/";
      const filler = Buffer.alloc(2 ** 20 - VIDEO.length - VIDEO.indexOf(position) - 9);
      filler.write("free", filler.writeUInt32BE(filler.length));
      const buffer = Buffer.concat([VIDEO, filler, VIDEO]);
      await choose(page, { name: "clip.mp4", mimeType: "video/mp4", buffer });
      await confirm(page, "watch");
      await message(page, "watch").locator("img").waitFor();
      const blanked = buffer.toString("latin1").replaceAll(position, "\0".repeat(position.length));
      assert(received().toString("latin1") === blanked);
      await press(message(page, "watch"), "Play clip.mp4");
      const player = message(page, "watch").locator("video");
      await until(() => player.evaluate((it) => Reflect.get(it, "currentTime") > 0));
    });

    if (me === "served") {
      test("a thumbnail is asked for again if the device has failed to give it", async () => {
        await page.route("**/api/file", (route) => route.abort(), { times: 1 });
        await page.reload();
        for (const caption of ["the view", "find me", "watch"]) {
          await message(page, caption).locator("img").waitFor();
        }
      });
    }

    test("files are pasted and dropped", async () => {
      for (const how of ["paste", "drop"]) {
        await box(page).evaluate((node, how) => {
          const data = new DataTransfer();
          data.items.add(new File([how], `${how}.txt`));
          const init = { bubbles: true, clipboardData: data, dataTransfer: data };
          node.dispatchEvent(new (how === "paste" ? ClipboardEvent : DragEvent)(how, init));
        }, how);
        await confirm(page, `by ${how}`);
        await message(page, `by ${how}`).waitFor();
        assert.equal(String(received()), how);
      }
    });

    test("a file over the limit is refused at once", async () => {
      const path = join(site.folder, "huge.bin");
      writeFileSync(path, "");
      truncateSync(path, 100 * 2 ** 20 + 1);
      await choose(page, path);
      await page.getByText("is over 100.0 MiB").waitFor();
      assert.equal(await page.getByLabel("Caption").count(), 0);
      await press(page, "Dismiss");
    });

    test("a voice note is recorded, and plays in place", async () => {
      // A tone stands in for the microphone.
      await page.evaluate(() => {
        navigator.mediaDevices.getUserMedia = async () => {
          const sound = new AudioContext();
          const [tone, microphone] = [
            sound.createOscillator(),
            sound.createMediaStreamDestination(),
          ];
          tone.connect(microphone);
          tone.start();
          Reflect.set(window, "microphone", microphone.stream);
          return microphone.stream;
        };
      });
      await press(page, "Attach");
      await press(page, "Record a voice note");
      await page.getByText(/Recording: [1-9]/).waitFor();
      await press(page, "Stop");
      await confirm(page, "listen");
      assert.equal(await page.evaluate("microphone.active"), false);
      await press(message(page, "listen"), "Play voice-note.webm");
      const player = message(page, "listen").locator("audio");
      await until(() => player.evaluate((it) => Reflect.get(it, "currentTime") > 0));
    });

    test("a received file is saved whole, forwarded, and gone once it is deleted", async () => {
      const contents = randomBytes(5_500_000);
      const id = bobSends("résumé.pdf", contents, "mine");
      bobSends("his.jpg", PHOTO, "his");
      await message(page, "his").locator("img").waitFor();
      await shot(page, "files");
      assert((await saved(page, "résumé.pdf")).equals(contents));
      await message(page, "mine").press("f");
      await page.locator("dialog select").selectOption("@carol");
      await press(page.locator("dialog"), "Forward");
      await page.getByText("Forwarded.").waitFor();
      assert(received("carol").equals(contents));
      site.run("bob", ["delete", `@${me}`, id]);
      await page.locator("article").getByText("résumé.pdf").waitFor({ state: "detached" });
    });

    test("no file is given to the browser as a document", async () => {
      await page.evaluate(() => {
        const [make, types] = [URL.createObjectURL, new Set()];
        Reflect.set(window, "types", types);
        URL.createObjectURL = (blob) => types.add(Reflect.get(blob, "type")) && make(blob);
      });
      const svg = `<svg xmlns="http://www.w3.org/2000/svg"><script>alert(1)</script></svg>`;
      for (const name of ["a.svg", "a.html", "<b>a.png"]) bobSends(name, svg, `not ${name}`);
      for (const name of ["a.svg", "a.html"]) assert.equal(String(await saved(page, name)), svg);
      await press(page, "Show <b>a.png");
      await page.getByText("This browser cannot show it.").waitFor();
      await press(page, "Dismiss");
      const types = await page.evaluate("[...types].sort()");
      assert.deepEqual(types, ["application/octet-stream", "image/png"]);
    });

    test("a file waits out an outage and a kill, encrypted, unless it is discarded", async () => {
      const folder = me === "served" ? join(site.folder, me) : site.profile(me);
      const contents = Buffer.from("Not for the disk. ".repeat(150_000));
      const onDisk = () =>
        readdirSync(folder, { recursive: true }).flatMap((name) => {
          try {
            return [readFileSync(join(folder, String(name)))];
          } catch {
            return [];
          }
        });
      const wholePieces = () => onDisk().filter((it) => it.length === 2 ** 20 + 16).length;
      site.signalNodes("SIGSTOP");
      try {
        for (const name of ["dropped", "kept"]) {
          await choose(page, { name, mimeType: "text/plain", buffer: contents });
          await confirm(page, `to be ${name}`);
        }
        assert.equal(wholePieces(), 4);
        assert(!onDisk().some((it) => it.includes("Not for the disk.")));
        await press(page.locator(".outgoing", { hasText: "to be dropped" }), "Discard");
        await until(() => wholePieces() === 2);
        await (me === "served" ? site.stopServing(me, "SIGKILL") : killBrowser(page));
        page = await (me === "served" ? site.open(me) : site.browse(me));
        await entry(page, "@bob").click();
        assert((await saved(page, "kept", ".outgoing")).equals(contents));
      } finally {
        site.signalNodes("SIGCONT");
      }
      await message(page, "to be kept").waitFor();
      assert(received().equals(contents));
      assert(!site.run("bob", ["history", `@${me}`]).includes("to be dropped"));
      await until(() => wholePieces() === 0);
    });
  });
}

test("a phone's camera is asked for a photo, in either kind of page", async () => {
  const phone = { viewport: { width: 390, height: 760 }, hasTouch: true, isMobile: true };
  site.signUp("tablet");
  const pages = {
    tablet: await site.open("tablet", phone),
    phone: (await site.join("phone", phone)).page,
  };
  for (const [me, page] of Object.entries(pages)) {
    site.run("bob", ["send", `@${me}`, "show me"]);
    await entry(page, "@bob").click();
    await press(page, "Attach");
    const [camera] = await Promise.all([
      page.waitForEvent("filechooser"),
      press(page, "Take a photo"),
    ]);
    assert.equal(await camera.element().getAttribute("capture"), "environment");
    await camera.setFiles({ name: "image.jpg", mimeType: "image/jpeg", buffer: PHOTO });
    await confirm(page, "just now");
    await message(page, "just now").getByLabel("Saved").waitFor();
  }
});
