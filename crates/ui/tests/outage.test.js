// What the page keeps and says while the cluster, or the home's owner, does not answer.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import {
  box,
  entry,
  fillDialog,
  holdBack,
  message,
  openDevices,
  press,
  Stage,
  say,
  shot,
  type,
  until,
} from "./harness.js";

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
    await page.locator(".outgoing", { hasText: "regret" }).waitFor({ state: "detached" });
    await shot(page, "waiting");

    await stage.stopServing("erin", "SIGKILL");
    await page.getByText(`lanternpost ui --home ${stage.folder}/erin`).waitFor();
    await page.goto(await stage.serve("erin", ["--timeout", "1"]));
    await page.getByRole("link", { name: "Devices" }).click();
    await page.getByText("the last list that this device knew").waitFor();
    await page.getByLabel("Remove desk", { exact: true }).waitFor();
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
  await page.locator(".outgoing").first().waitFor({ state: "detached" });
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

test("a message that the device has not taken is not overtaken by the next", async () => {
  stage.signUp("otto");
  const page = await stage.open("otto");
  await fillDialog(page, "New chat", { "Their name": "otto" });
  await say(page, "before");
  let isFailing = true;
  await page.route("**/api/run", (route) => {
    const fails = isFailing && route.request().postDataJSON().queue?.text === "one";
    return fails ? route.fulfill({ body: '{"error":"no answer","exit":4}\n' }) : route.fallback();
  });
  await type(page, "one");
  await type(page, "two");
  await page.getByText("only in this tab").nth(1).waitFor();
  isFailing = false;
  await message(page, "two").getByLabel("Saved").waitFor();
  assert.deepEqual(history("otto"), ["before", "one", "two"]);
});

test("an export that could not catch up says so, and has what the device holds", async () => {
  stage.signUp("pia");
  const page = await stage.open("pia", {}, ["--timeout", "5"]);
  await fillDialog(page, "New chat", { "Their name": "pia" });
  await say(page, "before");
  await page.evaluate(() => location.assign("#/people"));
  stage.signalNodes("SIGSTOP", 2);
  try {
    const [file] = await Promise.all([
      page.waitForEvent("download"),
      press(page, "Export as JSON"),
    ]);
    assert.equal(file.suggestedFilename(), "lanternpost-incomplete.jsonl");
    await page.locator(".toast", { hasText: "may lack messages" }).waitFor();
    const text = readFileSync(await file.path(), "utf8");
    assert(text.includes('"text":"before"') && !text.includes('"event"'));
  } finally {
    stage.signalNodes("SIGCONT");
  }
});

/** @typedef {import("playwright-core").Page} Page */

/**
 * Confirms a dialog, and closes it while it waits.
 * @param {Page} page
 * @param {string} title
 * @param {string} label
 */
async function confirmAndClose(page, title, label) {
  const dialog = page.getByLabel(title, { exact: true });
  await press(dialog, label);
  await page.keyboard.press("Escape");
  await dialog.waitFor({ state: "detached" });
}

test("a removal that fails is not called confirmed, and is told of though its dialog is closed", async () => {
  stage.signUp("ina", "--device", "desk");
  stage.link("ina", "first");
  const page = await stage.open("ina", {}, ["--timeout", "5"]);
  await page.getByRole("link", { name: "Devices" }).click();
  const line = page.getByLabel("Your devices").getByRole("status");
  await press(page, "Remove first");
  await press(page.getByRole("dialog"), "Remove");
  await line.filter({ hasText: "Removal confirmed" }).waitFor();
  stage.link("ina", "second");
  await press(page, "Remove second");
  await page.getByRole("dialog").waitFor();
  const release = await holdBack(page, (command) => command.device?.remove);
  let fate;
  stage.signalNodes("SIGSTOP", 2);
  try {
    await confirmAndClose(page, "Remove second?", "Remove");
    assert.equal(await line.innerText(), "Remove second: Waiting for the cluster…");
    release();
    const told = await page.locator(".toast", { hasText: "“Remove second”" }).innerText();
    fate = told.includes("nothing was changed") ? "failed" : "not confirmed";
    assert.match(told, RegExp(`” (was )?${fate}`));
    assert.match(await line.innerText(), RegExp(`^Remove second: ${fate}`, "i"));
  } finally {
    stage.signalNodes("SIGCONT");
  }
  if (fate === "failed") {
    // Whatever the desk had begun is finished by now, and only a member can send.
    stage.run("ina", ["sync", "--timeout", "60"]);
    stage.run("second", ["send", "@ina", "still in", "--timeout", "60"]);
    assert.deepEqual(history("ina"), ["still in"]);
  }
});

test("a deletion that fails is told of, though its dialog is closed", async () => {
  stage.signUp("joy");
  const page = await stage.open("joy", {}, ["--timeout", "5"]);
  await fillDialog(page, "New chat", { "Their name": "joy" });
  await say(page, "regret");
  await message(page, "regret").press("Delete");
  const release = await holdBack(page, (command) => command.delete);
  stage.signalNodes("SIGSTOP", 2);
  try {
    await confirmAndClose(page, "Delete this message?", "Delete");
    release();
    const told = page.locator(".toast", { hasText: "“Delete this message” was not confirmed" });
    await press(told, "Dismiss");
    await told.waitFor({ state: "detached" });
  } finally {
    stage.signalNodes("SIGCONT");
  }
});

test("a read that fails after a removal is repeated, and does not say that nothing was changed", async () => {
  stage.signUp("kay", "--device", "desk");
  stage.link("kay", "kay-old");
  const page = await stage.open("kay");
  await openDevices(page);
  await press(page, "Remove kay-old");
  // Nodes can't be stopped between a removal and the next read, so the page is told that they were.
  const error = "the cluster did not answer in time and nothing was changed";
  let failed = 0;
  await page.route("**/api/run", (route) => {
    if (route.request().postDataJSON().proposal !== "list") return route.fallback();
    failed++;
    return route.fulfill({ body: `${JSON.stringify({ exit: 4, error })}\n` });
  });
  await page.evaluate(() => {
    const toasts = document.getElementById("toasts") ?? document.body;
    const note = () => {
      document.body.dataset.told = `${document.body.dataset.told ?? ""}${toasts.textContent}`;
    };
    new MutationObserver(note).observe(toasts, { childList: true });
  });
  await press(page.getByRole("dialog"), "Remove");
  await page.getByText("Removal confirmed").waitFor();
  const enough = failed + 3;
  await until(async () => {
    assert.doesNotMatch(
      (await page.getAttribute("body", "data-told")) ?? "",
      /nothing was changed/,
    );
    return failed >= enough;
  });
});

test("an edit that is saved late leaves the next one's text alone", async () => {
  stage.signUp("lou");
  const page = await stage.open("lou");
  await fillDialog(page, "New chat", { "Their name": "lou" });
  for (const text of ["one", "two"]) await say(page, text);
  const release = await holdBack(page, (command) => command.queue?.text === "one, edited");
  await message(page, "one").press("e");
  await type(page, "one, edited");
  await message(page, "two").press("e");
  await box(page).fill("two, half");
  const answered = page.waitForResponse((it) => !!it.request().postDataJSON()?.queue);
  release();
  await answered;
  stage.run("lou", ["send", "@lou", "later"]);
  for (const text of ["one, edited", "later"]) await message(page, text).waitFor();
  assert.equal(await box(page).inputValue(), "two, half");
});

test("a text that is sent while the device is slow does not come back as a draft", async () => {
  stage.signUp("mia");
  const page = await stage.open("mia");
  await fillDialog(page, "New chat", { "Their name": "mia" });
  await say(page, "before");
  const release = await holdBack(page, (command) => command.keep_draft);
  const keeping = page.waitForRequest((it) => !!it.postDataJSON()?.keep_draft);
  await box(page).fill("once");
  await keeping;
  // News from the device has the page read the drafts, which waits for its turn.
  await page.evaluate('import("/unsent.js").then((it) => void it.loadUnsent())');
  await page.keyboard.press("Enter");
  release();
  await message(page, "once").getByLabel("Saved").waitFor();
  assert.equal(await box(page).inputValue(), "");
});

test("read marks and reactions that wait for the cluster leave the device a connection", async () => {
  stage.signUp("nia");
  stage.signUp("ned");
  stage.run("nia", ["contact", "add", "ned"]);
  const groups = ["g1", "g2", "g3", "g4", "g5", "g6"];
  for (const group of groups) {
    stage.run("ned", ["group", "create", group, "@nia"]);
    stage.run("ned", ["send", group, `news in ${group}`]);
  }
  stage.run("nia", ["sync"]);
  // No command that waits for the cluster ends during the test.
  const page = await stage.open("nia", {}, ["--timeout", "600"]);
  await entry(page, "g6").waitFor();
  stage.signalNodes("SIGSTOP", 2);
  try {
    for (const group of groups) {
      await entry(page, group).click();
      const id = JSON.parse(stage.run("nia", ["history", group, "--no-sync"])).id;
      await message(page, `news in ${group}`).waitFor();
      const react = `it.sendReaction({chat: location.hash.split("/")[2], id: "${id}"}, "+")`;
      await page.evaluate(`import("/api.js").then((it) => void ${react}.catch(() => {}))`);
    }
    await type(page, "see you at eight");
    await until(() => stage.run("nia", ["unsent"]).includes("see you at eight"));
  } finally {
    stage.signalNodes("SIGCONT");
  }
});

test("a tab asks before it leaves messages that only it has, and hands them over in order", async () => {
  stage.signUp("oda");
  const page = await stage.open("oda");
  await fillDialog(page, "New chat", { "Their name": "oda" });
  await say(page, "before");
  // From here on the device hears only what the tab says as it leaves.
  await page.evaluate(() => {
    const fetch = window.fetch;
    window.fetch = (path, init) => (init?.keepalive ? fetch(path, init) : new Promise(() => {}));
  });
  for (const text of ["one", "two"]) await type(page, text);
  await box(page).fill("half a thought");
  /** @type {string[]} */
  const asked = [];
  page.on("dialog", (dialog) => {
    asked.push(dialog.type());
    return dialog.accept();
  });
  await page.reload();
  await message(page, "two").getByLabel("Saved").waitFor();
  await until(async () => (await box(page).inputValue()) === "half a thought");
  assert.deepEqual([asked, history("oda")], [["beforeunload"], ["before", "one", "two"]]);
});

test("a waiting message that is taken back to be edited outlasts a reload", async () => {
  stage.signUp("pam");
  const page = await stage.open("pam", {}, ["--timeout", "1"]);
  await fillDialog(page, "New chat", { "Their name": "pam" });
  await say(page, "before");
  stage.signalNodes("SIGSTOP", 2);
  try {
    for (const text of ["one", "precious"]) await type(page, text);
    const waiting = page.locator(".outgoing.waiting", { hasText: "precious" });
    await waiting.waitFor();
    // The device hears the first request, but the page ends before it hears the answer.
    await page.evaluate(() => {
      const fetch = window.fetch;
      window.fetch = async (path, init) => {
        const response = await fetch(path, init);
        if (!/^{"(withdraw|discard)"/.test(String(init?.body))) return response;
        document.body.dataset.answer = await response.text();
        return new Promise(() => {});
      };
    });
    await press(waiting, "Edit");
    await page.locator("body[data-answer]").waitFor();
    await page.reload();
    await press(page.locator(".outgoing", { hasText: "precious" }), "Edit");
    await until(async () => (await box(page).inputValue()) === "precious");
  } finally {
    stage.signalNodes("SIGCONT");
  }
  await say(page, "precious indeed");
  assert.deepEqual(history("pam"), ["before", "one", "precious indeed"]);
});

test("an edit in an outage is shown as waiting, outlasts Reply and a reload, and is saved", async () => {
  stage.signUp("quin");
  const page = await stage.open("quin", {}, ["--timeout", "1"]);
  await fillDialog(page, "New chat", { "Their name": "quin" });
  for (const text of ["teh tea", "other"]) await say(page, text);
  stage.signalNodes("SIGSTOP", 2);
  try {
    await message(page, "teh tea").press("e");
    await type(page, "the tea");
    await message(page, "other").press("r");
    await until(() => stage.run("quin", ["unsent"]).includes("the tea"));
    await page.reload();
    await page.locator(".outgoing", { hasText: "the tea" }).getByText("An edit of").waitFor();
  } finally {
    stage.signalNodes("SIGCONT");
  }
  await message(page, "the tea").getByText("edited").waitFor();
  await page.locator(".outgoing").waitFor({ state: "detached" });
  assert.deepEqual(history("quin"), ["the tea", "other"]);
});

test("edits of one message that wait in an outage are saved in their order", async () => {
  stage.signUp("rex");
  const page = await stage.open("rex", {}, ["--timeout", "1"]);
  await fillDialog(page, "New chat", { "Their name": "rex" });
  await say(page, "original");
  stage.signalNodes("SIGSTOP", 2);
  try {
    for (const text of ["first edit", "second edit", "third edit"]) {
      await message(page, "original").first().press("e");
      await type(page, text);
      await until(() => stage.run("rex", ["unsent"]).includes(text));
    }
  } finally {
    stage.signalNodes("SIGCONT");
  }
  await until(() => stage.run("rex", ["unsent"]).trim() === "");
  assert.deepEqual(history("rex"), ["third edit"]);
});

test("a removal that can't even be previewed is tried, and leaves a line that names it", async () => {
  stage.signUp("ray", "--device", "desk");
  stage.link("ray", "ray-old");
  const page = await stage.open("ray", {}, ["--timeout", "2"]);
  await page.getByRole("link", { name: "Devices" }).click();
  await page.getByLabel("Remove ray-old").waitFor();
  stage.signalNodes("SIGSTOP");
  try {
    await press(page, "Remove ray-old");
    await press(page.getByRole("dialog"), "Remove");
    const line = /Remove ray-old: (Failed|Not confirmed)\./;
    await page.getByLabel("Your devices").getByText(line).waitFor();
  } finally {
    stage.signalNodes("SIGCONT");
  }
});

test("what is read in an outage is read on every device once that ends", async () => {
  for (const name of ["sam", "sue"]) stage.signUp(name);
  stage.link("sam", "sam-phone");
  stage.run("sam", ["contact", "add", "sue"]);
  stage.run("sue", ["send", "@sam", "--lines"], "one\ntwo");
  const page = await stage.open("sam", {}, ["--timeout", "1"]);
  const badge = entry(page, "@sue").getByText("2", { exact: true });
  await badge.waitFor();
  stage.signalNodes("SIGSTOP");
  try {
    await badge.click();
    await badge.waitFor({ state: "detached" });
    await page.getByRole("link", { name: "People" }).click();
  } finally {
    stage.signalNodes("SIGCONT");
  }
  await until(() =>
    /"@sue".*"unread":0/.test(stage.run("sam-phone", ["chats", "--timeout", "60"])),
  );
});
