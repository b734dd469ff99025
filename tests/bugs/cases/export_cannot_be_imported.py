"""One row that deposits have made long stops a whole export from being imported.

A value of the largest size gets two large deposits, which the cluster commits and notes behind the
value. The export succeeds. Importing it into a new cluster should give the same rows.

CONTROL=1 makes the deposits small.
"""

from common import CONTROL
from local import DIR, main, post, rows, run, stop, up


def story():
    old = up("old")
    post(
        "update",
        {
            "mutations": [
                {"key": "{a}/coins", "put": 100},
                {"key": "{a}/blob", "put": "x" * 262_144},
            ]
        },
    )
    for _ in range(2):
        post("update", {"mutations": [{"key": "{a}/blob", "deposit": 5 if CONTROL else 2**62}]})
    before = rows()
    open(f"{DIR}/rows.jsonl", "w").write(run("export").stdout)
    stop(old)
    up("new")
    done = run("import", f"{DIR}/rows.jsonl", check=False)
    if rows() != before:
        return (
            f"the import of a whole export exits {done.returncode}: "
            f"{done.stderr.strip().splitlines()[-1]}"
        )


main(story)
