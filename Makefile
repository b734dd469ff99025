# Every target installs what it needs first. Each asks cargo for the same packages, features and
# profile, so that RocksDB, which takes half an hour of CPU time, is compiled once for all of them.

export PATH := $(PATH):$(HOME)/.cargo/bin
SELECT := --release --workspace --locked

.PHONY: build test demo

build:
	@scripts/setup.sh
	cargo build $(SELECT)

test: build
	@scripts/setup.sh rustfmt clippy
	cargo fmt --all --check
	cargo clippy $(SELECT) --all-targets -- -D warnings
	examples/marketplace/check-build.sh
	cargo test $(SELECT)

demo: build
	@scripts/demo.sh
