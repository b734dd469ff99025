"""An update that commits in 0.2.0 aborts as `too_large`, though it deletes one row.

It clears up to 5,000 rows of an empty sub-prefix, and then the first row of the prefix, which has
5,000 rows of 2 KB. The second range is widened by all that the first might have deleted, and so
reads over 8 MiB. With CONTROL=1 the two mutations are separate updates.
"""

from common import CONTROL, Cluster, conclude, until, word

cluster = Cluster()
for start in range(0, 5000, 500):
    rows = [{"key": f"{{a}}/mail/{start + n:04}", "put": "x" * 2000} for n in range(500)]
    assert until(lambda rows=rows: word(cluster.update(rows)) == "committed", 20)
steps = [{"key": "{a}/mail/spam/", "delete_first": 5000}, {"key": "{a}/mail/", "delete_first": 1}]
answers = [cluster.update(part) for part in ([[it] for it in steps] if CONTROL else [steps])]
conclude(any(word(it).startswith("aborted") for it in answers), str(answers))
