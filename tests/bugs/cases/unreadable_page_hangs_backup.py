"""`backup --to` never ends, and says no reason, if the bucket cannot read one old page.

The server answers 500 for that object alone, as one does that has found its disk damaged. The
command reads the backup back again and again, and counts that as progress, so its limit of two
minutes never passes. No new base is taken. `--stop` then exits 0 with "All up to epoch N can be
restored". CONTROL=1 leaves the page readable.
"""

from pathlib import Path

from bucket import Bucket
from common import CONTROL, PORT, until
from local import DIR, ENV, main, run, spawn, stop, up

TARGET, ERROR = "s3://b/shop", (500, b"<Error><Code>InternalError</Code></Error>")


def story():
    bucket = Bucket(PORT + 90)
    ENV.update(bucket.env)
    up("shop", "--partitions", 1, "--lanes", 1)
    run("put", "a", 1)
    run("backup", "--to", TARGET)
    page = min(key for key in list(bucket.objects) if "/pages/" in key)
    if not CONTROL:
        bucket.around = lambda how, key, perform: (
            ERROR if (how, key) == ("GET", page) else perform()
        )
    with open(f"{DIR}/said", "w") as said:
        command = spawn("backup", "--to", TARGET, out=said)
    has_ended = until(lambda: command.poll() is not None, 200)
    stop(command)
    said = Path(DIR, "said").read_text().splitlines()[-1:]
    print(said, run("status", check=False).stdout)
    stopped = run("backup", "--stop", check=False)
    print(stopped.stderr[-300:])
    return not has_ended and (
        f"`--to` still runs after 200 s, and says {said}. `--stop` exits {stopped.returncode}: "
        f"{stopped.stdout.strip()}"
    )


main(story)
