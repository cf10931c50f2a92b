// What the page keeps and says while the cluster, or the home's owner, does not answer.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { box, entry, fillDialog, message, press, Stage, say, shot, type } from "./harness.js";

const stage = new Stage();
before(() => stage.start());
after(() => stage.stop());

/**
 * @param {string} home
 * @returns {string[]}
 */
function history(home) {
  const lines = stage
    .run(home, ["history", `@${home}`])
    .trim()
    .split("\n");
  return lines.map((line) => JSON.parse(line).text);
}

test("unsent texts and drafts outlast a reload and a kill, and go once, in order", async () => {
  stage.signUp("erin", "--device", "desk");
  const page = await stage.open("erin", {}, ["--timeout", "1"]);
  await fillDialog(page, "New chat", { "Their name": "erin" });
  await say(page, "before");
  stage.signalNodes("SIGSTOP", 2);
  try {
    for (const text of ["one", "two", "regret", "three"]) await type(page, text);
    await box(page).fill("half a thought");
    await page.locator(".outgoing.waiting", { hasText: "three" }).waitFor();
    await page.reload();
    await press(page.locator(".outgoing", { hasText: "regret" }), "Discard");
    await page.getByText("regret").waitFor({ state: "detached" });
    await shot(page, "waiting");

    await stage.stopServing("erin", "SIGKILL");
    await page.getByText(`lanternpost ui --home ${stage.folder}/erin`).waitFor();
    await page.goto(await stage.serve("erin", ["--timeout", "1"]));
    await page.getByRole("link", { name: "Devices" }).click();
    await page.getByText("the last list that this device knew").waitFor();
    await page.getByLabel("Remove desk").waitFor();
    await entry(page, "@erin").getByText("Waiting:").click();
    await message(page, "before").waitFor();
    assert.deepEqual(await page.locator(".outgoing .text").allInnerTexts(), [
      "one",
      "two",
      "three",
    ]);
    assert.equal(await page.getByLabel("Saved").count(), 1);
    assert.equal(await box(page).inputValue(), "half a thought");
  } finally {
    stage.signalNodes("SIGCONT");
  }
  await message(page, "three").getByLabel("Saved").waitFor();
  await page.locator(".outgoing").waitFor({ state: "detached" });
  assert.deepEqual(history("erin"), ["before", "one", "two", "three"]);
});

test("a send behind a suspended owner of the home is not called refused, and goes once", async () => {
  stage.signUp("hal");
  const owner = await stage.owner("hal");
  const page = await stage.open("hal", {}, ["--timeout", "1"]);
  await fillDialog(page, "New chat", { "Their name": "hal" });
  await say(page, "before");
  try {
    owner.kill("SIGSTOP");
    await type(page, "during");
    await page.getByText("only in this tab").waitFor();
    assert.equal(await page.getByText(/^Refused/).count(), 0);
  } finally {
    owner.kill("SIGCONT");
  }
  await message(page, "during").getByLabel("Saved").waitFor();
  assert.deepEqual(history("hal"), ["before", "during"]);
});
