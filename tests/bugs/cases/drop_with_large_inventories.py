"""A drop with bots is mostly refused, with no fault at all, if the players do not fit in the cache.

Twelve partitions, 7 ms between nodes, and 8,000 claims a second of which 30% come from 100 wallets.
Each player has 8 KB of items, and the caches hold a seventh of them. The control caches them all.
"""

from common import CONTROL, conclude
from fleet import Up, share_failed, show

cache_mb = 256 if CONTROL else 2
cluster = Up(*f"--partitions 12 --lanes 3 --epoch-ms 10 --delay-ms 7 --cache-mb {cache_mb}".split())
bench = cluster.bench(
    "--players 20000 --items 8 --item-bytes 1000 --rate 2000 --drop-rate 8000 --drop-bots 0.3 "
    "--seconds 12"
)
show(result := bench.result())
failed = share_failed(result, "claim", 0, 11)
conclude(failed > 0.05, f"{failed:.0%} of the claims failed, and no node did")
