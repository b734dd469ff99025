"""In the tutorial, the rows of a player called `board` lead the podium. CONTROL=1 says `bob`."""

from client_drivers import CONTROL, command
from common import Cluster, conclude
from tutorial_game import deploy_game

deploy_game(Cluster())
command("call", "game.score", "ida", "5").check_returncode()
command("call", "game.daily", "bob" if CONTROL else "board")
podium = command("call", "game.podium")
podium.check_returncode()
conclude(podium.stdout != "ida\n", f"the podium is {podium.stdout.strip()!r}")
