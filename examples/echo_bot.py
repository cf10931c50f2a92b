"""Answers every message once, however often it is killed: python3 echo_bot.py HOME"""

import json
import subprocess
import sys
from pathlib import Path

home = Path(sys.argv[1])
lanternpost: list[str] = ["lanternpost", "--json", "--home", str(home)]
place, draft = home / "echo.position", home / "echo.position.new"
me: str = json.loads(subprocess.check_output([*lanternpost, "status"]))["name"]
after: str = place.read_text() if place.exists() else "start"

watch = subprocess.Popen([*lanternpost, "watch", "--after", after], stdout=subprocess.PIPE)
for line in watch.stdout or []:
    message: dict[str, str] = json.loads(line)
    if "text" in message and message["from"] != me:
        # Under one key at most one message is saved, so repeating the send is safe.
        key = f"{message['device']} {message['id']}"
        send = [*lanternpost, "send", message["chat"], "--lines", "--key", key]
        answer = f"You said: {' '.join(message['text'][:1000].split())}"
        sent = subprocess.run([*send, "--keep-trying"], input=answer.encode(), check=False)
        if sent.returncode not in (0, 3):  # Neither saved nor refused: the next start tries again.
            watch.terminate()
            sys.exit(sent.returncode)
    if "position" in message:
        draft.write_text(message["position"])
        draft.replace(place)
sys.exit(watch.wait())
