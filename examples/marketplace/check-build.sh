#!/bin/sh
# Fails unless the source builds to exactly the committed marketplace.wasm.
set -eu
cd "$(dirname "$0")"

../../tools/setup.sh node
npm ci --no-audit --no-fund --loglevel=error

built=$(mktemp -d)
trap 'rm -r "$built"' EXIT
npm run --silent build -- --outFile "$built/marketplace.wasm"
if ! cmp -s "$built/marketplace.wasm" marketplace.wasm; then
    echo "marketplace.wasm is out of date: run \`npm run build\` in $PWD and commit it" >&2
    exit 1
fi
echo "marketplace.wasm matches its source"
