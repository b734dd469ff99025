#!/bin/bash
# Starts a cluster, makes one trade by hand, trades under load, compares the replicas, and cleans
# up. On a terminal it first stays up for the console, until Ctrl-C. The load is sized to the
# machine. PORT chooses the ports, and needs 64 free from there up.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PWD/target/release:$PATH

if [ "$(nproc)" -ge 16 ]; then partitions=4 rate=8000; else partitions=2 rate=1000; fi
port=${PORT:-17400}
export LOCKSTEP_ENDPOINT=127.0.0.1:$port

step() { printf '\n== %s\n' "$1"; }
show() { echo "\$ $*"; "$@"; }

dir=$(mktemp -d)
step "Starting a cluster: every node is a process with its own folder"
exec {up_output}< <(exec lockstep up --demo --dir "$dir" --partitions $partitions --port "$port")
up=$!
trap 'kill $up ${load:-} 2>/dev/null || true; wait $up || true; rm -rf "$dir"' EXIT
read -r -t 120 -u "$up_output" ready || { echo "the cluster did not start" >&2; exit 1; }
echo "$ready"
console=${ready##* }

step "One trade: Bob buys Alice's sword for 30 coins"
show lockstep deploy examples/marketplace/marketplace.wasm
show lockstep call marketplace.create_player alice 100 sword sharp
show lockstep call marketplace.create_player bob 100
show lockstep call marketplace.trade alice bob sword 30
show lockstep get --prefix '{alice}/' --prefix '{bob}/'

step "Loading players, and trading $rate times a second"
show lockstep bench --endpoint "$LOCKSTEP_ENDPOINT" --players 100000 --rate $rate --seconds 15

step "The nodes, and the hashes of their state"
show lockstep status
show lockstep verify

if [ -t 0 ] && [ -t 1 ]; then
    step "Open $console to watch, start a drop, or kill a node. Ctrl-C ends the demo"
    trap 'exit 0' INT
    lockstep bench --players 100000 --rate $rate --seconds 3600 >/dev/null 2>&1 &
    load=$!
    wait $up
fi
