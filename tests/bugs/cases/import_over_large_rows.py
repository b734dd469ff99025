"""An import that replaces large rows by small ones fails, and running it again never finishes it.

A batch is cut by the bytes of its new values, but a `put` also reads the old one. So a batch over
more than 8 MiB of old values aborts as `too_large`, each time. Other batches have been loaded.

CONTROL=1 begins with rows of 100 kB in place of 150 kB, so that every batch fits.
"""

from common import CONTROL
from local import DIR, main, rows, run, up

KEYS = [f"{{p{n}}}/inventory" for n in range(900)]


def story():
    up("shop", "--partitions", 1)
    for name, value in [("old", "x" * (100_000 if CONTROL else 150_000)), ("new", "[]")]:
        with open(f"{DIR}/{name}.csv", "w") as file:
            file.writelines(f"{key},{value}\n" for key in KEYS)
    run("import", f"{DIR}/old.csv")
    tries = [run("import", f"{DIR}/new.csv", *it, check=False) for it in ([], [], ["--restart"])]
    loaded = list(rows().values()).count("[]")
    if any(it.returncode for it in tries) or loaded < len(KEYS):
        said = tries[-1].stderr.splitlines()[-1]
        return f"exit codes {[it.returncode for it in tries]}, {loaded} of 900 rows loaded: {said}"


main(story)
