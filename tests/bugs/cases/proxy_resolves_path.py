"""Behind nginx with `proxy_pass http://NODE/`, a plain HTTP write of the key `a/../b` writes `b`.

CONTROL=1 repeats the path in the header `lockstep-path`, which has that write refused.
"""

import atexit
import os
import shutil
import subprocess

from common import CONTROL, PORT, Cluster, conclude, scratch, until, word
from proxying import PROXY_PORT, ask, connect

PATH = "/v1/keys/a%2F..%2Fb"
cluster, folder = Cluster(), scratch()
kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
paths = "".join(f"{it}_temp_path {folder}/{it};" for it in kinds)
with open(f"{folder}/nginx.conf", "w") as file:
    file.write(f"""{"user root root;" if os.geteuid() == 0 else ""}
        daemon off; master_process off; pid {folder}/pid; events {{}}
        http {{ access_log off; {paths} server {{
            listen 127.0.0.1:{PROXY_PORT}; location / {{ proxy_pass http://127.0.0.1:{PORT}/; }}
        }} }}""")
nginx = shutil.which("nginx") or "/usr/sbin/nginx"
flags = "-e", f"{folder}/errors", "-c", f"{folder}/nginx.conf"
atexit.register(subprocess.Popen([nginx, *flags]).kill)
cluster.ports["nginx"] = PROXY_PORT
assert until(lambda: word(cluster.send("PUT", "/v1/keys/b", b"1", "nginx")) == "committed", 20)

answer = ask(connect(), "PUT", PATH, b"2", {"lockstep-path": PATH} if CONTROL else {}).json
value = cluster.send("GET", "/v1/keys/b")["value"]
conclude(value != "1", f"the write got {word(answer)}, and `b` is {value}")
