"""All the attacks of tests/hostile at once must not slow checkout past its limit, get any of it refused, or delay a roll-back.

This is `make hostile SECONDS=180`. It needs Go and an idle machine.
"""
from harness import *

root = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..")
with tempfile.TemporaryDirectory() as folder:
    subprocess.run(["go", "build", "-C", "tests/hostile", "-o", f"{folder}/hostile", "."], cwd=root, check=True)
    done = subprocess.run([f"{folder}/hostile", "--lockstep", BINARY, "--port", str(PORT), "--seed", "1", "--seconds", "180", "--json"],
                          cwd=root, stdout=subprocess.PIPE, text=True)
misses = json.loads(done.stdout)["misses"]
conclude(bool(misses), "; ".join(misses) or "every limit held")
