"""Builds the game of docs/tutorial.md. It needs `npm ci` in examples/marketplace."""

import os
import re
import subprocess
from pathlib import Path

from client_drivers import command
from common import BINARY

COMPILER = os.path.abspath("examples/marketplace/node_modules/assemblyscript/bin/asc.js")


def deploy_game(cluster):
    subprocess.run([BINARY, "new", "game"], cwd=cluster.dir, check=True, capture_output=True)
    project = Path(cluster.dir, "game")
    (project / "node_modules").mkdir()
    (project / "node_modules/lockstep").symlink_to("../lockstep")
    tutorial = Path("docs/tutorial.md").read_text()
    for name, source in re.findall(r"```ts (\S+)\n(.*?)```", tutorial, re.DOTALL):
        (project / name).write_text(source)
    build = ["node", COMPILER, "index.ts", "--config", "lockstep/asconfig.json", "-o", "game.wasm"]
    subprocess.run(build, cwd=project, check=True)
    command("deploy", project / "game.wasm").check_returncode()
