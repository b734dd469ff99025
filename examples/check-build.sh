#!/bin/sh
# Fails unless each example that is named builds to exactly its committed module.
set -eu
cd "$(dirname "$0")"

built=$(mktemp -d)
trap 'rm -r "$built"' EXIT
for name in "$@"; do
    ../tools/setup.sh "npm:examples/$name"
    cd "$name"
    npm run --silent build -- --outFile "$built/$name.wasm"
    if ! cmp -s "$built/$name.wasm" "$name.wasm"; then
        echo "$name.wasm is out of date: run \`npm run build\` in $PWD and commit it" >&2
        exit 1
    fi
    echo "$name.wasm matches its source"
    cd ..
done
