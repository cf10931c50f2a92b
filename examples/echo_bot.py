"""Answers every message once, however often it is killed: python3 echo_bot.py HOME"""

import json
import subprocess
import sys
import time
from pathlib import Path
from subprocess import PIPE

home = Path(sys.argv[1])
lanternpost: list[str] = ["lanternpost", "--json", "--home", str(home)]
place, draft = home / "echo.position", home / "echo.position.new"
# A home without its cache has no status until a node answers.
while (status := subprocess.run([*lanternpost, "status"], stdout=PIPE, check=False)).returncode:
    if status.returncode != 4:
        sys.exit(status.returncode)
    time.sleep(1)
me: str = json.loads(status.stdout)["name"]
after: str = place.read_text() if place.exists() else "start"

watch = subprocess.Popen([*lanternpost, "watch", "--after", after], stdout=PIPE)
for line in watch.stdout or []:
    message: dict[str, str] = json.loads(line)
    if "text" in message and message["from"] != me:
        # Under one key at most one message is saved, so repeating the send is safe.
        key = f"{message['device']} {message['id']}"
        send = [*lanternpost, "send", message["chat"], "--lines", "--key", key, "--keep-trying"]
        answer = f"You said: {' '.join(message['text'][:1000].split())}"
        sent = subprocess.run(send, input=answer.encode(), stdout=PIPE, check=False)
        # A `code` says that no repeat can save it. Otherwise the next start tries again.
        is_final = any("code" in json.loads(it) for it in sent.stdout.splitlines())
        if sent.returncode not in (0, 3) and not is_final:
            watch.terminate()
            sys.exit(sent.returncode)
    if "position" in message:
        draft.write_text(message["position"])
        draft.replace(place)
sys.exit(watch.wait())
