"""A valid CSV has a row whose cells happen to be `value` and `key`. The import takes it for a new
header, drops it, and loads every later row under the key of another column, with exit code 0.
CONTROL=1 gives that row another word. CASE=quote instead has an unclosed quote, which swallows
later rows.
"""

import os

from common import CONTROL
from local import DIR, main, rows, run, up


def story():
    up("shop")
    if os.environ.get("CASE") == "quote":
        quote = "" if CONTROL else '"'
        text = "key,value\n{a}/1," + quote + '5 inch\n{a}/2,7\n{a}/3,"q"\n{a}/4,8\n'
    else:
        text = (
            "key,value,kind\n{a}/1,sword,weapon\n{a}/2,value,%s\n{a}/3,shield,armour\n"
            "{a}/4,bow,weapon\n" % ("tool" if CONTROL else "key")
        )
    with open(f"{DIR}/rows.csv", "w") as file:
        file.write(text)
    done, found = run("import", f"{DIR}/rows.csv", check=False), rows()
    if done.returncode == 0 and set(found) != {f"{{a}}/{n}" for n in (1, 2, 3, 4)}:
        return f"the import of four rows exits 0, and the cluster holds {found}"


main(story)
