// Display names and pictures, between the page of `ui`, a browser's own device and the command line.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { box, entry, fillDialog, message, press, say, shot, until } from "./harness.js";
import { Site } from "./site.js";

const PHONE = { viewport: { width: 390, height: 760 }, hasTouch: true, isMobile: true };
const PHOTO = fileURLToPath(new URL("../../client/tests/images/place.jpg", import.meta.url));
const site = new Site();
before(() => site.start());
after(() => site.stop());

/**
 * @param {import("playwright-core").Page} page
 * @param {string} name
 * @param {Parameters<import("playwright-core").Locator["setInputFiles"]>[0]} picture
 */
async function save(page, name, picture) {
  await page.getByLabel("Display name").fill(name);
  await page.getByLabel("Picture", { exact: true }).setInputFiles(picture);
  await press(page, "Save");
}

test("each kind of page sets a profile that the other shows, but not in a request", async () => {
  site.signUp("ada");
  const [ada, { page: bo }] = await Promise.all([site.open("ada"), site.join("bo", PHONE)]);
  const long = "عائشة بنت عبد الرحمن بن محمد الهاشمي القرشي الأندلسي";
  await press(ada, "Your profile");
  await save(ada, long, PHOTO);
  await ada.locator(".own img").waitFor();
  await press(bo, "Your profile");
  await save(bo, "Bo ✔", []);
  await bo.getByText("A display name can't have '✔'").waitFor();
  await shot(bo, "profile-form");
  const buffer = Buffer.from("<script>throw 1</script>");
  await save(bo, "Bo", { name: "me.png", mimeType: "image/png", buffer });
  await bo.getByText("cannot read that image").waitFor();
  await save(bo, "林 Bo", PHOTO);
  await bo.locator(".own img").waitFor();

  await fillDialog(ada, "New chat", { "Their name": "bo" });
  await say(ada, "hello");
  await until(() => bo.evaluate('import("/model.js").then((it) => it.model.profiles.has("ada"))'));
  await entry(bo, "@ada").click();
  await message(bo, "hello").waitFor();
  assert.equal(
    await bo.locator(":is(.entry, .heading) :is([data-picture], .display-name)").count(),
    0,
  );
  await press(bo, "Accept");
  await bo.locator(".heading img").waitFor();
  const [handle, name, room] = await Promise.all(
    [".handle", ".display-name", "h2"].map((it) => bo.locator(`.heading ${it}`).boundingBox()),
  );
  assert(handle && name && room && room.x <= handle.x && handle.x + handle.width < name.x);
  assert(name.x + name.width <= room.x + room.width + 1);
  await say(bo, "hello yourself");
  await shot(bo, "profile-chat");
  await entry(ada, "@bo").getByText("林 Bo").waitFor();
  await entry(ada, "@bo").locator("img").waitFor();
  const copy = join(site.folder, "bo.jpg");
  site.run("ada", ["profile", "show", "bo", "--picture-to", copy]);
  assert(readFileSync(PHOTO).includes("Exif") && !readFileSync(copy).includes("Exif"));

  await fillDialog(ada, "New group", { "Group name": "bo", Members: "bo" });
  await ada.getByText("Group of 2").waitFor();
  assert.equal(await ada.locator(".heading :is([data-picture], .display-name)").count(), 0);
  await box(ada).fill("@林");
  await ada.getByRole("option").click();
  assert.equal(await box(ada).inputValue(), "@bo ");
  await bo.getByLabel("Back to chats").click();
  await entry(bo, "@ada").locator("img").waitFor();
  await shot(bo, "profile-list");

  await press(ada, "Your profile");
  await ada.getByLabel("Remove my picture").check();
  await save(ada, "", []);
  await until(async () => (await bo.locator(".entry :is(img, .display-name)").count()) === 0);
});

test("a display name is quoted, and on a phone pushes nothing out of sight", async () => {
  const long = "an-account-with-a-very-long-name";
  for (const name of ["cy", "eve", long]) site.signUp(name);
  site.run("cy", ["group", "create", "club", "eve"]);
  for (const [name, goesBy] of Object.entries({ eve: "admin", [long]: "W".repeat(64) })) {
    site.run("cy", ["contact", "add", name]);
    site.run(name, ["send", "@cy", "hello"]);
    site.run(name, ["profile", "set", "--name", goesBy]);
  }
  const page = await site.open("cy", PHONE);
  const handle = await entry(page, `@${long}`).locator(".handle").boundingBox();
  const room = await entry(page, `@${long}`).locator(".title").boundingBox();
  // Otherwise it is cut off with no ellipsis, and looks like a shorter name.
  assert(handle && room && handle.width <= room.width);
  await entry(page, "club").click();
  await press(page, "Details");
  await page.locator("dialog q").getByText("admin").waitFor();
  await press(page, "Close");
  await page.evaluate('location.hash = "#/people"');
  const row = page.getByRole("listitem").filter({ hasText: "WWW" });
  const details = await row.getByRole("button", { name: "Details" }).boundingBox();
  assert(details && details.x + details.width <= PHONE.viewport.width);
});
