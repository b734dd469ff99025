"""The copy of a second call under one id runs again, if a proxy holds it beyond the first call's record.

A client dates each call afresh, and has no way to take the date of an earlier one. This sends what a client
would: a payment, and a repeat just within `request_ttl_s`. The repeat is held for a little less than that.
"""
import http.client
from disk_mishaps import *

cluster = Tuned({"request_ttl_s": 60})


def new_call():
    link = http.client.HTTPConnection("127.0.0.1", cluster.ports["seq-0-0"], timeout=10)
    link.request("GET", "/v1/status")
    log_time = link.getresponse().getheader("lockstep-log-time-ms")
    date = {"sent_after_ms": int(log_time)} if log_time else {}
    return {"id": "{ann}order-1", "mutations": [{"key": "{ann}/coins", "add": 1}], **date}


first = cluster.send("POST", "/v1/update", new_call())
require(first["status"] == "committed", f"the first call got {first}")
time.sleep(55)
held = new_call()
time.sleep(55)
print("the held copy got:", word(cluster.send("POST", "/v1/update", held)))
found = coins(cluster, "ann")
require(found is not None, "no read committed")
conclude(found != 1, f"one payment under one id was made {found} times")
