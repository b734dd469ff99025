# Every target installs what it needs first. Each asks cargo for the same packages, features and
# profile, so that each crate is compiled once for all of them.

export PATH := $(PATH):$(HOME)/.cargo/bin
SELECT := --release --workspace --locked
READER := crates/migrate/read-rocksdb/Cargo.toml
PYTHON := target/python/bin/python -m

.PHONY: build previous-program rocksdb-reader fast dist quick checker test all-targets drivers lint test-rust test-clients test-bugs test-checker test-console known-issues migrations bugs promises chaos mixes contention speed overload hostile hostile-wide fuzz demo compare sim model-check planted

build:
	@tools/setup.sh
	cargo build $(SELECT)

# `lockstep` runs this program in its place on a cluster of the last release, until `upgrade finalise`.
previous-program:
	@tools/setup.sh
	tools/previous-program

# `lockstep migrate` needs this program for formats 5 to 14. RocksDB takes half an hour of CPU time to compile.
rocksdb-reader:
	@tools/setup.sh libclang
	cargo build --release --locked --manifest-path $(READER) --target-dir target/rocksdb
	install -CD -t target/release target/rocksdb/release/lockstep-read-rocksdb

# The program as it is released, in target/fast: compiled by a profile of its own runs, which takes some minutes to record.
fast:
	@tools/setup.sh
	tools/pgo/build

# The archive, the Debian package, the clients' packages and the container image, in target/dist.
dist: export LOCKSTEP := target/fast/release/lockstep
dist: fast previous-program rocksdb-reader
	@tools/setup.sh dpkg
	tools/dist target/dist archive deb csharp go java python typescript
	@tools/setup.sh buildah
	tools/dist target/dist image

# The edit loop: the protocol and the simulator alone, with little optimisation.
quick:
	@tools/setup.sh
	@tools/quick

CHECK := bin/checker run --clocks bin/clock_shift.so
checker:
	@tools/setup.sh go
	cd tests/checker && CGO_ENABLED=0 go build -o ../../bin/checker .
	cc -shared -fPIC -o bin/clock_shift.so tests/promises/clock/shift.c

# Everything is installed and compiled first. The parts then run side by side, or in turn on a small machine.
# The Rust tests and the bugs' scripts come after them: with all those clusters starting at once, a slow disk stalls them all.
TEST_PARTS := test-clients test-checker test-console lint
test:
	@tools/setup.sh rustfmt clippy chromium cpp curl dotnet dpkg go go1.24 haproxy java kubernetes node openssl postgres prometheus python typescript wasm
	@$(MAKE) --no-print-directory all-targets previous-program rocksdb-reader
	sync --file-system target # or the nodes' first syncs wait for the compiler's gigabytes
	@$(MAKE) --no-print-directory --keep-going --output-sync --jobs $$(( ($$(nproc) + 4) / 5 )) $(TEST_PARTS)
	sync --file-system target
	@$(MAKE) --no-print-directory --keep-going test-rust test-bugs

# The tests' libraries turn on more features of shared crates. So `build` would compile the workspace
# a second time, and replace the program under the parts that are running it.
all-targets:
	@tools/setup.sh
	cargo build $(SELECT) --all-targets

lint: all-targets rocksdb-reader
	@tools/setup.sh rustfmt clippy cpp dotnet go go1.24 java python typescript wasm
	cargo fmt --all --check
	cargo fmt --manifest-path $(READER) --check
	chrt --idle 0 cargo clippy --release --locked --manifest-path $(READER) --target-dir target/rocksdb -- -D warnings
	chrt --idle 0 cargo clippy $(SELECT) --all-targets -- -D warnings
	for module in clients/go tests/checker tests/hostile tools/fleet/floor; do (cd $$module && ! gofmt -l . | grep . && go vet ./...) || exit; done
	cd tests/promises && PATH="$(CURDIR)/target/go1.24/bin:$$PATH" go vet ./...
	$(PYTHON) ruff format --check && $(PYTHON) ruff check && $(PYTHON) mypy
	cd clients/typescript && npm run --silent lint
	tools/thin-clients
	sdk/lint.sh

test-rust: all-targets previous-program rocksdb-reader
	@tools/setup.sh prometheus python
	tools/rust-tests $(SELECT)
	cargo test $(SELECT) --doc --quiet

# The clients, the API's descriptions and the documents' examples, against real clusters. They mostly wait, so two to eight run at once.
test-clients: all-targets previous-program rocksdb-reader
	@tools/setup.sh cpp curl dotnet dpkg go haproxy java kubernetes node openssl postgres prometheus python typescript wasm
	examples/check-build.sh marketplace exchange
	clients/generate.sh --check
	cd clients/go && go test ./...
	cd clients/typescript && npm run --silent prepare && npm test
	$(PYTHON) pytest --dist loadgroup --no-loadscope-reorder --numprocesses $$(( $$(nproc) / 2 + 1 )) --maxprocesses 8

# The programs through which scripts drive the four clients, and the AssemblyScript compiler.
drivers: all-targets
	@tools/setup.sh go node python typescript
	cd clients/go && go build -o ../../target/go/conform ./internal/conform
	cd clients/typescript && npm run --silent prepare
	cd examples/marketplace && npm ci --no-audit --no-fund --loglevel=error

# The quick reproductions of bugs that are fixed.
test-bugs: drivers previous-program rocksdb-reader
	@tools/setup.sh python openssl
	target/python/bin/python tests/bugs/run target/release/lockstep --quick --cores $$(( $$(nproc) > 1 ? 2 : 1 )) --seconds 300

test-checker: all-targets checker
	cd tests/checker && go test ./...
	$(CHECK) --seed 1 --lanes 1 --partitions 2

test-console: all-targets
	@tools/setup.sh chromium node
	cd crates/console/browser && npm ci --no-audit --no-fund --loglevel=error && npm test

# The open bugs are expected to show, and to be those that docs/known-issues.md lists.
known-issues: build
	@tools/setup.sh python openssl
	target/python/bin/python tests/bugs/run target/release/lockstep --expected-failures --seconds 200

# Every reproduction of a known bug, open or fixed, compared with tests/bugs/bugs.toml. BUGS names some.
bugs: drivers previous-program rocksdb-reader
	@tools/setup.sh python openssl postgres strace
	tools/old-programs a27f4ec4 40f6e8df
	target/python/bin/python tests/bugs/run target/release/lockstep $(BUGS) $(FLAGS)

# Migrations from each earlier release, which is built from the repository's history once, its clients against this server, and a rolling upgrade.
migrations: all-targets previous-program rocksdb-reader
	@tools/setup.sh curl go node python
	tools/old-programs
	PYTHONPATH=tests/end-to-end $(PYTHON) pytest tests/migration $(FLAGS)

# The independent check of every promise, under random faults. `FLAGS=--help` lists its flags.
CONFORM := target/release/examples/conform;target/go/conform;$(CURDIR)/target/python/bin/python clients/python/tests/conform.py;node clients/typescript/dist/test/conform.js
promises: build
	@tools/setup.sh go go1.24 python typescript
	cargo build $(SELECT) --examples
	cd clients/go && go build -o ../../target/go/conform ./internal/conform
	cd clients/typescript && npm run --silent prepare
	PATH="$(CURDIR)/target/python/bin:$(CURDIR)/target/go1.24/bin:$$PATH" PYTHONPATH=clients/python/src CONFORM="$(CONFORM)" tests/promises/run.sh target/release/lockstep examples/marketplace/marketplace.wasm $(FLAGS)

chaos: build checker model-check
	$(CHECK) --seed 2 --lanes 2 --partitions 3 --rounds 2
	$(CHECK) --seed 3 --lanes 3 --partitions 4 --rounds 2
	$(CHECK) --seed 4 --lanes 1 --partitions 4 --rounds 2
	$(CHECK) --seed 5 --lanes 2 --partitions 2 --rounds 2
	$(CHECK) --seed 6 --lanes 1 --partitions 1
	$(CHECK) --seed 7 --lanes 3 --partitions 2
	$(CHECK) --seed 9 --lanes 2 --partitions 3 --rounds 2 --move-slots
	$(CHECK) --seed 8 --lanes 2 --partitions 3 --delay-ms 3 --require-contention --rounds 4 --faults stale-hints,stop-cadence-leader,lose-zone,storm
	@$(MAKE) --no-print-directory mixes
	@$(MAKE) --no-print-directory hostile SECONDS=180
	@$(MAKE) --no-print-directory hostile-wide

# Honest loads, beside which checkout must never be refused. MIX names some, and OTHER is a program to compare with.
mixes: build
	@tools/setup.sh python
	PYTHONPATH=clients/python/src:tests/end-to-end target/python/bin/python tests/mixes/run.py $(MIX) $(FLAGS) $(if $(OTHER),--other $(OTHER))

# Contended loads beside ordinary trades. It judges latency, so it needs an idle machine of about 32 cores.
contention: build
	tests/contention/run.py $(FLAGS)

# Checkout's loads and their limits. It judges latency, so it needs an idle machine of about 32 cores.
speed: build
	tests/speed/run.py $(FLAGS) $(if $(OTHER),--other $(OTHER))

# Five times capacity for ten seconds, on such a machine.
overload: build
	tests/speed/overload.py $(FLAGS)

# Two tokens do their worst beside checkout. It judges latency, so it needs an idle machine of about 32 cores.
SECONDS ?= 600
hostile: build
	@tools/setup.sh go
	go build -C tests/hostile -o ../../bin/hostile .
	bin/hostile --seed 1 --seconds $(SECONDS)

# The same limits, for the attacks that grow with the number of partitions and of sequencers.
hostile-wide: build
	@tools/setup.sh go
	go build -C tests/hostile -o ../../bin/hostile .
	bin/hostile --seed 1 --seconds 40 --attacks wide-reads --partitions 8 --lanes 4 --memory-mb 512 --rate 500 --cold-chunks 2
	bin/hostile --seed 1 --seconds 40 --attacks every-host --partitions 8 --lanes 4 --memory-mb 512 --rate 500 --cold-chunks 2

fuzz: build
	@tools/fuzz.sh

demo: build
	@tools/demo.sh

# PostgreSQL and Lockstep on the same cores. `tools/compare/run --help` lists the FLAGS.
compare: build
	@tools/setup.sh postgres
	@tools/compare/run $(FLAGS)

# The simulator does not need the server, so these two build it alone.
SEEDS ?= 0..10000
sim:
	@tools/setup.sh
	cargo run --release --locked -p lockstep-sim -- --seeds $(SEEDS)

# The searches of millions of states, which `make test` leaves out. The group of five is among them.
model-check:
	@tools/setup.sh
	cargo test --release --locked -p lockstep-consensus --lib -- --ignored --nocapture --test-threads 2

planted:
	@tools/setup.sh
	@tools/planted-bugs
