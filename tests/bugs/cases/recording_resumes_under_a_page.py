"""Recording was on for a while, and is off now. Readers go through that stretch, and their own
lease switches recording on again, which drops it. They should get whole pages, and then
`changes_gone`. Some get a page with 200 that has only partition 0's transactions.
CONTROL=1 leaves recording on throughout.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, conclude
from hosts import Hosts
from reader import now, page, place, put

c = Hosts(2, 1)
port, pool = c.ports["seq-0-0"], ThreadPoolExecutor(8)
for attempt in range(1, 41):
    cursor = now(port)
    told = sorted(pool.map(lambda number: put(port, f"{{p{number}}}/coins", "1"), range(40)))
    if not CONTROL:
        assert not c.run("config", "--recording", "off").returncode
    time.sleep(1.2)

    def read(end, attempt=attempt, cursor=cursor, told=told):
        while time.time() < end:
            status, body = page(port, cursor)
            if status == 410:
                return None
            if status == 200 and (got := len(body["transactions"])) != (
                wanted := sum(it < place(body["cursor"]) for it in told)
            ):
                return (
                    f"in attempt {attempt}, the page from {cursor} to {body['cursor']} came "
                    f"with 200 and {got} of its {wanted} transactions"
                )

    readers = [
        pool.submit(read, time.time() + 0.7) for _ in range(int(os.environ.get("READERS", 8)))
    ]
    time.sleep(0.1)
    assert not c.run("export").returncode
    for wrong in filter(None, [it.result() for it in readers]):
        conclude(True, wrong)
conclude(False, "every page was whole")
