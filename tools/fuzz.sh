#!/bin/bash
# Runs the named fuzz targets, or all of them, side by side for FUZZ_SECONDS each.
set -euo pipefail
cd "$(dirname "$0")/.."

command -v cargo-fuzz >/dev/null || cargo install cargo-fuzz --locked
# The crates that are fuzzed have no `unsafe`, so a sanitizer would find little and cost much.
cargo fuzz build --fuzz-dir tests/fuzz --sanitizer none --codegen-units 16
programs=tests/fuzz/target/$(rustc --print host-tuple)/release

# Some targets sync files, which is free in memory.
TMPDIR=$(mktemp -d -p /dev/shm)
export TMPDIR
trap 'rm -rf "$TMPDIR"' EXIT
mkdir -p tests/fuzz/artifacts tests/fuzz/corpus/module
cp examples/marketplace/marketplace.wasm tests/fuzz/corpus/module/

fuzz() {
    local log=tests/fuzz/artifacts/$1.log verdict=clean
    mkdir -p "tests/fuzz/corpus/$1"
    [ ! -d "tests/fuzz/seeds/$1" ] || cp "tests/fuzz/seeds/$1"/* "tests/fuzz/corpus/$1"
    "$programs/$1" "tests/fuzz/corpus/$1" -artifact_prefix="tests/fuzz/artifacts/$1-" -timeout=30 -len_control=10 \
        -max_total_time="${FUZZ_SECONDS:-180}" -print_final_stats=1 >"$log" 2>&1 || verdict="FAILED, see $log"
    echo "$1: $(awk '/number_of_executed_units/ { print $2 }' "$log") runs, $verdict"
    [ "$verdict" = clean ]
}

pids=() code=0
for target in ${*:-$(cargo fuzz list --fuzz-dir tests/fuzz)}; do
    fuzz "$target" &
    pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid" || code=1; done
exit $code
