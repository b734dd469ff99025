#!/bin/sh
# Lints the Rust kit, and the AssemblyScript kit's transform. The compiler checks the rest of that kit.
set -eu
cd "$(dirname "$0")"

npm ci --no-audit --no-fund --loglevel=error
npx prettier --log-level warn --check --print-width 100 assemblyscript/*.mjs
npx tsc --noEmit --strict --allowJs --skipLibCheck --module nodenext assemblyscript/*.mjs
npx eslint

rustfmt --check --edition 2024 rust/src/lib.rs templates/rust/src/lib.rs
PATH="$PWD/../target/wasm/bin:$PATH" RUSTC_WRAPPER= cargo clippy --quiet --manifest-path rust/Cargo.toml \
    --target wasm32-unknown-unknown --target-dir ../target/kit -- -D warnings
