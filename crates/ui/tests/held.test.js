// What the page says while a saved message can't be shown.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { message, Stage, shot } from "./harness.js";

const stage = new Stage();
before(() => stage.start());
after(() => stage.stop());

/** Returns a sender whose phone has written to the reader and is out, with its removal unfinished. */
function withAnUnfinishedRemoval() {
  // A device that is online for half a second finishes it, as may happen on a busy machine.
  for (let attempt = 0; attempt < 5; attempt++) {
    const [sender, reader, phone] = [`ada${attempt}`, `bo${attempt}`, `phone${attempt}`];
    stage.signUp(sender);
    stage.signUp(reader);
    stage.link(sender, phone);
    stage.run(reader, ["send", `@${sender}`, "hello"]);
    stage.run(phone, ["rotate"]);
    stage.run(phone, ["send", `@${reader}`, "last words"]);
    stage.run(phone, ["device", "remove", JSON.parse(stage.run(phone, ["status"])).device]);
    stage.run(sender, ["rotate"]);
    if (JSON.parse(stage.run(sender, ["status"])).removing) return { sender, reader };
  }
  throw new Error("the removal was finished every time");
}

test("a message that waits for a removal is announced, and shows once that is finished", async () => {
  const { sender, reader } = withAnUnfinishedRemoval();
  const page = await stage.open(reader);
  const banner = page.locator(".banner.held");
  await banner.getByText(`waiting for @${sender} to connect and finish removing`).waitFor();
  await banner.getByRole("link", { name: `@${sender}` }).click();
  await message(page, "hello").waitFor();
  assert.equal(await message(page, "last words").count(), 0);
  assert.equal(await page.getByText("Connecting and catching up").count(), 0);
  await shot(page, "held");

  stage.run(sender, ["sync"]);
  await message(page, "last words").waitFor();
  await banner.waitFor({ state: "hidden" });
});
