"""A caller tries its calls on a drill's copy of the cluster, and sends the original those that win.

The copy is made from the folders, and runs on other ports. With CASE=restored it is restored from a
backup, which is also the control. With CASE=moved the original moves to other ports too.
"""

import os
import shutil

from common import CONTROL, PORT
from local import DIR, main, run, send, stop, up

IS_RESTORED = CONTROL or os.environ.get("CASE") == "restored"
HOME = PORT + 50 if os.environ.get("CASE") == "moved" else PORT


def part(kind, *items):
    return bytes([kind, 1 + sum(map(len, items)), len(items)]) + b"".join(items)


def name(text):
    return bytes([len(text)]) + text


# return print_number(random_below(8))
CODE = (
    b"\0asm\1\0\0\0"
    + part(1, b"\x60\1\x7e\1\x7e", b"\x60\1\x7e\1\x7f", b"\x60\1\x7f\1\x7f")
    + part(
        2,
        name(b"lockstep") + name(b"random_below") + b"\0\0",
        name(b"lockstep") + name(b"print_number") + b"\0\1",
    )
    + part(3, b"\2")
    + part(7, name(b"buy") + b"\0\2")
    + part(10, name(b"\0\x42\x08\x10\0\x10\1\x0b"))
)


def wins(number, port):
    call = {"procedure": "box.buy", "id": f"{{eve}}{number}", "writes": ["{eve}/box"]}
    return send("POST", "/v1/call", call, port)["result"] == "0"


def story():
    original = up("original", "--partitions", "1")
    assert send("PUT", "/v1/modules/box", CODE)["status"] == "committed"
    if IS_RESTORED:
        run("backup", "--to", f"{DIR}/backup")
        run("restore", "--from", f"{DIR}/backup", "--dir", f"{DIR}/copy")
    else:
        stop(original)
        shutil.copytree(f"{DIR}/original", f"{DIR}/copy")
        up("original", port=HOME)
    up("copy", port=PORT + 100)
    chosen = [it for it in range(400) if wins(it, PORT + 100)]
    won = sum(wins(it, HOME) for it in chosen)
    text = f"{won} of the {len(chosen)} calls that won on the copy won the one-in-eight prize"
    print(text)
    assert len(chosen) >= 20
    return won > len(chosen) / 2 and text


main(story)
