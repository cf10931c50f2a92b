// The Python example bot, against a script that plays the command line. It needs no cluster.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const BOT = fileURLToPath(new URL("../../../examples/echo_bot.py", import.meta.url));
const MESSAGE = { id: "1", chat: "c", device: "d", from: "ada", text: "hi", position: "past" };

/**
 * Runs the bot over one message. Returns its exit code, and the position that it has kept.
 * @param {{status?: string, send?: string}} steps What the shell does for each command.
 */
function run({ status = ":", send = ":" }) {
  const home = mkdtempSync(join(tmpdir(), "bot-"));
  const script = `#!/bin/sh
cd "$3"
case "$4" in
status) ${status}; echo '{"name": "echo"}';;
watch) echo '${JSON.stringify(MESSAGE)}';;
send) cat > answer; ${send};;
esac`;
  writeFileSync(join(home, "lanternpost"), script, { mode: 0o700 });
  const env = { ...process.env, PATH: `${home}:${process.env.PATH}` };
  const exit = spawnSync("python3", [BOT, home], { env }).status;
  const place = join(home, "echo.position");
  const position = existsSync(place) && readFileSync(place, "utf8");
  rmSync(home, { recursive: true });
  return [exit, position];
}

test("the example bot waits for a status that is out of reach, and ends at an error", () => {
  assert.deepEqual(run({ status: "[ -e asked ] || { touch asked; exit 4; }" }), [0, "past"]);
  assert.deepEqual(run({ status: "exit 1" }), [1, false]);
});

test("the example bot passes over an unconfirmed answer only if no repeat can save it", () => {
  const unconfirmed = (/** @type {string | undefined} */ code) =>
    run({ send: `echo '${JSON.stringify({ status: "unconfirmed", code })}'; exit 4` });
  assert.deepEqual(unconfirmed("denied"), [0, "past"]);
  assert.deepEqual(unconfirmed(undefined), [4, false]);
});
