"""An import still refuses sound UTF-16, if a last line without an ending has 上本町.

In big-endian, it also refuses any line that ends in 剧本上. CONTROL=1 saves the same text in UTF-8.
"""

from common import CONTROL
from local import DIR, main, rows, run, up


def story():
    up("shop", "--partitions", 1)
    refused = []
    for encoding, value, ending in [("utf-16-le", "上本町", ""), ("utf-16-be", "剧本上", "\r\n")]:
        text = f"\ufeffkey,value\r\nhome,{value}{ending}"
        with open(f"{DIR}/rows.csv", "wb") as file:
            file.write(text.encode("utf-8" if CONTROL else encoding))
        done = run("import", f"{DIR}/rows.csv", check=False)
        if rows().get("home") != value:
            refused.append(done.stderr.splitlines()[-1])
    return "; ".join(refused)


main(story)
