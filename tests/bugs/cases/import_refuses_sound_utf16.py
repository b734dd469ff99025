"""A sound UTF-16 file with common Chinese or Japanese words is refused as "not text".

CONTROL=1 saves it in UTF-8.
"""

from common import CONTROL
from local import DIR, main, run, up


def story():
    up("shop", "--partitions", 1)
    with open(f"{DIR}/rows.csv", "w", encoding="utf-8" if CONTROL else "utf-16") as file:
        file.write("key,value\n{a}/home,上海本地\n{b}/home,上本町\n")
    done = run("import", f"{DIR}/rows.csv", check=False)
    if done.returncode:
        return done.stderr.splitlines()[-1]


main(story)
