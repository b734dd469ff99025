"""An `import --restart` that fails halfway advises running it again, which overwrites later writes.

The file changes between the check and the load, so that the import stops. The operator then does
as it says. CONTROL=1 leaves out --restart.
"""

import subprocess
from pathlib import Path

from common import BINARY, CONTROL, until
from local import DIR, ENV, main, run, up


def story():
    up("shop", "--partitions", 1, "--lanes", 1)
    file = Path(DIR, "rows.csv")
    text = "key,value\n" + "".join(f"k{at},old\n" for at in range(1_000_000))
    file.write_text(text)
    flags = [] if CONTROL else ["--restart"]
    command = [BINARY, "import", file, *flags]
    first = subprocess.Popen(command, env=ENV, stderr=subprocess.PIPE, text=True)
    assert until(lambda: "old" in run("get", "k0", check=False).stdout, 60)
    with file.open("a") as end:
        end.write("more,old\n")
    advice = first.communicate()[1]
    assert "running it again" in advice, advice
    file.write_text(text)
    run("put", "k0", "new")
    run("import", file, *([] if "without --restart" in advice else flags))
    if "new" not in run("get", "k0").stdout:
        return "following the advice has overwritten a later write"


main(story)
