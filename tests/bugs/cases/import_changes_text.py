"""An import changes the text of some files, and exits 0. Each should be loaded exactly, or else
refused.

appended  a file in UTF-16, as Windows PowerShell's `>` saves it, gets two more rows from a tool
that writes UTF-8 cut       a file in UTF-16 ends in the middle of a character pasted    a key has
an invisible U+FEFF in it, as text that is pasted from another file can

CONTROL=1 uses the same files without the flaw.
"""

from common import CONTROL
from local import DIR, main, rows, run, up

START, MORE = "key,value\r\n{a}/coins,100", "\r\n{b}/coins,20\r\n{c}/coins,30\r\n"
TWIN = "{a}/coins" + ("\u200b" if CONTROL else "\ufeff")
CASES = {
    "appended": (
        START.encode("utf-16") + MORE.encode("utf-16-le" if CONTROL else "utf-8"),
        {"{a}/coins": "100", "{b}/coins": "20", "{c}/coins": "30"},
    ),
    "cut": (START.encode("utf-16")[: None if CONTROL else -1], {"{a}/coins": "100"}),
    "pasted": (f"{START}\r\n{TWIN},5\r\n".encode(), {"{a}/coins": "100", TWIN: "5"}),
}


def story():
    up("cluster")
    wrong = []
    for name, (saved, meant) in CASES.items():
        open(f"{DIR}/{name}.csv", "wb").write(saved)
        done, loaded = run("import", f"{DIR}/{name}.csv", check=False), rows()
        assert not (CONTROL and done.returncode), done.stderr
        if loaded != ({} if done.returncode else meant):
            wrong.append(f"{name}: exit {done.returncode}, and the cluster holds {loaded!a}")
        if loaded:
            run("delete", *loaded)
    return "; ".join(wrong)


main(story)
