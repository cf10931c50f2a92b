# What `--undo-hours` still misses

**Found by** a model that checked [that option](bug-0.4-thiefs-mute.md), and by the model that built it, by reading. These are open, and have no test.

| How it shows | Cause |
|---|---|
| A pending removal undoes nothing by itself, and a repeat on another device counts the hours anew. | [Only the first home](bug-0.4-undo-window-slides.md) knows when the theft was reported. |
| A thief's setting stays if the device first learns of it after the command. | The undoing runs once. |
| A device that removed itself with the option exited 4, and blamed the network. | It was not traced. |
