"""A valid update aborts with `undeclared_key` when `delete_first` follows another deletion under
its prefix.

A queue has five rows. One update deletes one of them and then the first two that are left; another
uses `delete_first` twice. docs/api.md says that mutations apply in order, each seeing the ones
before. With CONTROL=1 the same mutations are sent as separate updates.
"""

from common import CONTROL, Cluster, conclude, word

cluster, wrong = Cluster(), []


def update(mutations):
    return cluster.send("POST", "/v1/update", {"mutations": mutations})


for prefix, first, left in (
    ("{a}/", {"key": "{a}/1", "delete": True}, "45"),
    ("{b}/", {"key": "{b}/5", "delete": True}, "34"),
    ("{c}/", {"key": "{c}/", "delete_first": 1}, "45"),
):
    assert word(update([{"key": prefix + n, "put": n} for n in "12345"])) == "committed"
    steps = [first, {"key": prefix, "delete_first": 2}]
    answers = [word(update(part)) for part in ([[s] for s in steps] if CONTROL else [steps])]
    assert all(a.startswith(("committed", "aborted")) for a in answers), answers
    read = cluster.send("POST", "/v1/read", {"prefixes": [prefix]})
    assert word(read) == "committed"
    rows = "".join(row["value"] for row in read.get("rows", []))
    if set(answers) != {"committed"} or rows != left:
        wrong.append(f"{steps} gave {answers} and left {rows}, not {left}")
conclude(bool(wrong), "; ".join(wrong) or "each update committed, and left the right rows")
