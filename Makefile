# Every target installs what it needs first. Each asks cargo for the same packages, features and
# profile, so that each crate is compiled once for all of them.

export PATH := $(PATH):$(HOME)/.cargo/bin
SELECT := --release --workspace --locked
PYTHON := target/python/bin/python -m
IDLE := chrt --idle 0

.PHONY: build previous-program rocksdb-reader fast dist quick checker test test-tools all-targets drivers lint test-protocol test-rust test-clients test-bugs test-checker test-console known-issues migrations bugs promises chaos mixes contention speed overload hostile hostile-wide fuzz demo compare sim model-check planted

build:
	@tools/setup.sh
	cargo build $(SELECT)

# `lockstep` runs this program in its place on a cluster of the last release, until `upgrade finalise`.
previous-program:
	@tools/setup.sh
	tools/previous-program

# `lockstep migrate` needs this program for formats 5 to 14. RocksDB takes half an hour of CPU time to compile.
rocksdb-reader:
	tools/rocksdb-reader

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

# Each part of `make test` is a target, and starts once those that it waits for have ended. See journal/quicker-suite.md.
BUILDS := test-tools all-targets previous-program rocksdb-reader drivers
# These only compute, on the cores that the others leave idle.
COMPUTING := lint test-protocol
# These start real clusters, and mostly wait. The longest is first.
WAITING := test-bugs test-clients test-rust test-checker test-console
test:
	@rm -rf target/parts
	@tools/part compilers tools/setup.sh libclang rustfmt clippy
	-@$(MAKE) --no-print-directory --keep-going --jobs $(COMPUTING:%=part/%) waiting-parts
	@tools/part --sum compilers $(BUILDS) $(COMPUTING) $(WAITING)

# A part takes the builds as done, so that it replaces no file that another is using. A check that fails holds up no other.
PART = tools/part $* env MAKEFLAGS= $(MAKE) --no-print-directory $(addprefix --assume-old=,$(filter-out $*,$(BUILDS))) $*
.PHONY: $(addprefix part/,$(BUILDS) $(COMPUTING) $(WAITING)) waiting-parts
$(BUILDS:%=part/%): part/%:
	@$(PART)
$(addprefix part/,$(COMPUTING) $(WAITING)): part/%:
	@$(PART) || true

part/previous-program: part/all-targets
part/drivers: part/test-tools
part/test-protocol: part/previous-program
part/lint: part/rocksdb-reader part/drivers
# Each of these two keeps the cores busy. Together they starve each other's clusters.
part/test-rust: part/test-clients

# Two at once from 8 cores on, and no more: with all those clusters starting together, a slow disk stalls them all.
waiting-parts: $(BUILDS:%=part/%)
	@sync --file-system target # or the nodes' first syncs wait for the compiler's gigabytes
	@$(MAKE) --no-print-directory --jobs $$(( $$(nproc) < 8 ? 1 : 2 )) $(WAITING:%=part/%)

BUG_TOOLS := cpp curl dotnet haproxy java nginx openssl prometheus python
test-tools:
	@tools/setup.sh $(BUG_TOOLS) chromium dpkg go go1.24 kubernetes node postgres typescript wasm

# The tests' libraries turn on more features of shared crates. So `build` would compile the workspace
# a second time, and replace the program under the parts that are running it.
all-targets:
	@tools/setup.sh
	cargo build $(SELECT) --all-targets

# Clippy has a folder of its own, since cargo locks the folder that it works in.
lint: rocksdb-reader
	@tools/setup.sh rustfmt clippy cpp dotnet go go1.24 java python typescript wasm
	cargo fmt --all --check
	$(IDLE) tools/rocksdb-reader --lint
	$(IDLE) cargo clippy $(SELECT) --all-targets --target-dir target/clippy -- -D warnings
	for module in clients/go tests/checker tests/hostile tools/fleet/floor; do (cd $$module && ! gofmt -l . | grep . && go vet ./...) || exit; done
	cd tests/promises && PATH="$(CURDIR)/target/go1.24/bin:$$PATH" go vet ./...
	$(PYTHON) ruff format --check && $(PYTHON) ruff check && $(PYTHON) mypy
	cd clients/typescript && npm run --silent lint
	tools/thin-clients
	sdk/lint.sh

# The cores and the simulator. No result depends on real time, so they yield even to the nodes' background threads.
PROTOCOL := consensus|executor|membership|model|sequencer|sim
test-protocol: all-targets
	ONLY='$(PROTOCOL)' $(IDLE) tools/rust-tests $(SELECT)

# The other crates, and the examples in all crates' comments.
test-rust: all-targets previous-program rocksdb-reader
	@tools/setup.sh prometheus python
	EXCEPT='$(PROTOCOL)' tools/rust-tests $(SELECT)
	cargo test $(SELECT) --doc --quiet

# The clients, the API's descriptions and the documents' examples, against real clusters. They mostly wait, so two to eight run at once.
test-clients: all-targets previous-program rocksdb-reader
	@tools/setup.sh cpp curl dotnet dpkg go haproxy java kubernetes node openssl postgres prometheus python typescript wasm
	examples/check-build.sh marketplace exchange
	clients/generate.sh --check
	cd clients/go && go test -v ./...
	cd clients/typescript && npm run --silent prepare && npm test
	$(PYTHON) pytest --dist loadgroup --no-loadscope-reorder --numprocesses $$(( $$(nproc) / 2 + 1 )) --maxprocesses 8

# The programs through which scripts drive the clients, and the AssemblyScript compiler.
drivers: all-targets
	@tools/setup.sh cpp dotnet go java python typescript npm:examples/marketplace
	tools/thin-clients
	cd clients/go && go build -o ../../target/go/conform ./internal/conform
	cd clients/typescript && npm run --silent prepare

# The quick reproductions of bugs that are fixed.
test-bugs: drivers previous-program rocksdb-reader
	@tools/setup.sh $(BUG_TOOLS)
	target/python/bin/python tests/bugs/run target/release/lockstep --quick --cores $$(( $$(nproc) > 1 ? 2 : 1 )) --seconds 300

test-checker: all-targets checker
	cd tests/checker && go test -v ./...
	$(CHECK) --seed 1 --lanes 1 --partitions 2

test-console: all-targets
	@tools/setup.sh chromium npm:crates/console/browser
	cd crates/console/browser && npm test

# The open bugs are expected to show, and to be those that docs/known-issues.md lists.
known-issues: drivers previous-program
	@tools/setup.sh $(BUG_TOOLS)
	target/python/bin/python tests/bugs/run target/release/lockstep --expected-failures --seconds 200

# Every reproduction of a known bug, open or fixed, compared with tests/bugs/bugs.toml. BUGS names some.
bugs: drivers previous-program rocksdb-reader
	@tools/setup.sh $(BUG_TOOLS) postgres strace
	tools/old-programs a27f4ec4 40f6e8df e34ee3ac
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
