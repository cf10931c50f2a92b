// What the page must not give away or sign lightly: a thief's request, a location and a deleted text.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import {
  box,
  choose,
  entry,
  firstRun,
  message,
  openDevices,
  PHONE,
  press,
  readable,
  Stage,
  shot,
  until,
} from "./harness.js";

const PHOTO = readFileSync(new URL("../../client/tests/images/place.jpg", import.meta.url));
const VIDEO = readFileSync(new URL("../../client/tests/images/place.mp4", import.meta.url));
const stage = new Stage();
before(async () => {
  await stage.start();
  for (const name of ["bob", "carol"]) stage.signUp(name);
});
after(() => stage.stop());

/** @type {(name: string, ...others: string[]) => void} */
function withDevices(name, ...others) {
  stage.signUp(name, "--device", name);
  for (const label of others) stage.link(name, label);
  for (const label of others) stage.run(label, ["sync"]);
}

/** @param {string} me */
async function chatWithBob(me) {
  stage.signUp(me);
  const { id } = JSON.parse(stage.run(me, ["send", "@bob", "a secret"]));
  const page = await stage.open(me, { viewport: PHONE.viewport });
  await entry(page, "@bob").click();
  await message(page, "a secret").waitFor();
  return { page, id };
}

/**
 * The files that `who` has from `me`, oldest first, once there are `count`.
 * @type {(who: string, me: string, count: number) => Promise<Buffer[]>}
 */
async function received(who, me, count) {
  const list = () => stage.lines(who, ["history", `@${me}`]).filter((it) => it.file);
  await until(() => list().length >= count);
  return list().map(({ id }) => {
    const path = join(stage.folder, randomUUID());
    stage.run(who, ["download", `@${me}`, id, "--to", path]);
    return readFileSync(path);
  });
}

test("a removed device's request says so, asks before it is signed, and can be dismissed", async () => {
  withDevices("ada", "phone", "tablet");
  const page = await stage.open("ada", PHONE);
  stage.run("ada", ["device", "remove", "tablet"]);
  assert.throws(() => stage.run("tablet", ["device", "remove", "phone"]), { status: 5 });
  await openDevices(page);
  const request = page.getByLabel("Waiting for a signature").getByRole("listitem");
  await readable(request.getByText("signed by tablet (removed)"));
  await readable(request.getByText("This comes from a removed device"));
  await shot(page, "request-of-a-removed-device");
  await press(request, "Sign");
  await readable(page.getByRole("dialog").getByText("If a thief has that one, do not sign"));
  await shot(page, "sign");
  await press(page, "Close");
  await press(request, "Dismiss");
  await request.waitFor({ state: "hidden" });
  assert.deepEqual(stage.lines("ada", ["proposal", "list"]), []);
  assert.equal(stage.lines("ada", ["device", "list"]).length, 2);

  const [{ proposal, from_outside }] = stage.lines("phone", ["proposal", "list"]);
  assert(from_outside);
  stage.run("phone", ["proposal", "decline", proposal]);
  assert.deepEqual(stage.lines("phone", ["proposal", "list"]), []);
});

test("the second signer of a link is shown the check code of the new device", async () => {
  withDevices("dee", "second", "third");
  const [second, fresh] = await Promise.all([stage.open("second"), stage.open("fresh", PHONE)]);
  await firstRun(fresh, "Link to my account", { "Your name": "dee", "device's name": "fresh" });
  const code = await fresh.locator("code.secret").innerText();
  const check = await fresh.locator(".check-code").innerText();
  await shot(fresh, "check-code");
  assert.match(check, /^\w{5}( \w{5}){3}$/);
  assert.throws(() => stage.run("dee", ["device", "approve", code]), { status: 5 });
  await openDevices(second);
  await press(second, "Sign");
  await readable(second.getByRole("dialog").getByText(check));
  await press(second.getByRole("dialog"), "Sign");
  await fresh.getByText("No chats yet.").waitFor();
});

test("a forwarded photo loses its location, unless the user keeps that", async () => {
  const { page } = await chatWithBob("eve");
  stage.run("eve", ["contact", "add", "carol"]);
  const path = join(stage.folder, "view.jpg");
  writeFileSync(path, PHOTO);
  stage.run("eve", ["send", "@bob", "--file", path, "--keep-location", "the view"]);
  for (const keeps of [false, true]) {
    await message(page, "the view").press("f");
    await page.getByRole("combobox").selectOption("@carol");
    await readable(page.getByText("Tell them where it was taken"));
    await page.getByLabel("where it was taken").setChecked(keeps);
    await press(page.getByRole("dialog"), "Forward");
    await page.getByRole("dialog").waitFor({ state: "detached" });
  }
  const [cleaned, kept] = await received("carol", "eve", 2);
  assert(cleaned?.includes("Pinhole") && !cleaned.includes("Hiddenville"));
  assert(kept?.equals(PHOTO));
});

test("a file that can't be cleaned is named, and is decided by itself", async () => {
  const { page } = await chatWithBob("fay");
  const drone = Buffer.from(
    VIDEO.toString("latin1").replaceAll(/avc1|vp09|av01|mp4v/g, "tx3g"),
    "latin1",
  );
  await choose(page, [
    { name: "one.mp4", mimeType: "video/mp4", buffer: drone },
    { name: "view.jpg", mimeType: "image/jpeg", buffer: PHOTO },
    { name: "two.mp4", mimeType: "video/mp4", buffer: drone },
  ]);
  const [dialog, one] = [page.getByRole("dialog"), page.getByRole("group", { name: "one.mp4" })];
  await press(dialog, "Send");
  await dialog.getByText("two.mp4 was not sent").waitFor();
  await readable(one.getByText("one.mp4 was not sent"));
  await shot(page, "uncleanable");
  assert.doesNotMatch(await dialog.innerText(), /--keep|view\.jpg/);
  await one.getByLabel("where it was taken").check();
  await press(dialog, "Send");
  await one.waitFor({ state: "detached" });
  await press(page, "Close");
  await readable(page.getByText("Not sent: two.mp4"));
  await shot(page, "notice");
  const [photo, video, ...rest] = await received("bob", "fay", 2);
  assert(photo?.includes("Pinhole") && !photo.includes("Hiddenville"));
  assert(video?.equals(drone) && rest.length === 0);
});

test("deleting a message whose edit has nothing typed leaves no trace of its text", async () => {
  const { page, id } = await chatWithBob("gus");
  const kept = page.waitForResponse((it) => !!it.request().postDataJSON()?.keep_draft?.draft.edit);
  await message(page, "a secret").press("e");
  await kept;
  stage.run("gus", ["delete", "@bob", id]);
  await until(async () => (await box(page).inputValue()) === "");
  await readable(page.getByRole("log").getByText("This message was deleted."));
  await until(async () => !(await page.locator("body").textContent())?.includes("a secret"));
});
