# Each target installs what it lacks, beyond Rust, Python and a C++ compiler.

CARGO := scripts/cargo
PROFILE := $(CURDIR)/target/branches.profdata
export WAYBILL := $(CURDIR)/target/release/waybill

.PHONY: build quick check dist demo test lint test-rust test-drivers test-pymongo-suite test-open-bugs fuzz differential applications drill bench slice go-tools build-tools dist-tools test-tools bench-tools
.NOTPARALLEL:
.DELETE_ON_ERROR:

# Naming the package keeps the simulator's `sabotage` feature out: Cargo merges the features of all that it builds.
build: build-tools $(PROFILE)
	RUSTFLAGS="$$RUSTFLAGS -Cprofile-use=$(PROFILE) -Cllvm-args=-no-pgo-warn-mismatch" \
	    $(CARGO) build --locked --release --package waybill

# For everyday work. Name the result to pytest or a drill as WAYBILL=target/quick/waybill.
quick: build-tools
	$(CARGO) build --locked --profile quick --package waybill

# The compiler optimises for the branches that are common under load. scripts/record-profile finds them.
$(PROFILE): crates/waybill/branches.profdata.gz
	mkdir -p target && gzip -d <$< >$@

# A tarball and a Debian package. BINARY=FILE packs that build, and compiles nothing.
dist: dist-tools $(if $(BINARY),,build)
	scripts/dist $(or $(BINARY),$(WAYBILL)) target/dist

demo: build
	$(WAYBILL) demo

# A verdict in a minute or two. It leaves out Clippy, the tests on real processes, and the longest searches of seeds.
check: test-tools
	cargo fmt --all --check
	scripts/lint-python
	$(CARGO) test --locked --workspace --exclude waybill-sim --exclude waybill-model --exclude waybill-fuzz --quiet

# RocksDB, the release build and that of the last release leave cores idle, so they run beside the installing of test tools and the checks that need no server.
test: build-tools
	($(MAKE) build && { scripts/earlier-release 0.5.0 || [ $$? = 3 ]; }) & $(MAKE) lint test-rust; checked=$$?; wait $$! && exit $$checked
	$(MAKE) test-drivers test-pymongo-suite test-open-bugs

lint: test-tools
	cargo fmt --all --check
	$(CARGO) clippy --locked --workspace --all-targets -- -D warnings
	@! cargo tree --locked --package waybill --edges normal --format '{p} {f}' | grep sabotage
	scripts/lint-python
	for module in benchmarks/stock-driver drills/promises; do go vet -C $$module ./... && test -z "$$(gofmt -l $$module)" || exit; done

test-rust: build-tools
	$(CARGO) test --locked --workspace

# A file at a time for each six cores, since most tests run a cluster of their own.
test-drivers: test-tools build
	.venv/bin/python -m pytest tests --ignore tests/bugs -m "not alone" --dist loadfile --no-loadscope-reorder \
	    --numprocesses $$(($$(nproc) / 6)) --durations 10
	.venv/bin/python -m pytest tests --ignore tests/bugs -m alone

test-pymongo-suite: test-tools build
	.venv/bin/python tests/pymongo_suite.py

# Each open one is expected to fail. Those that load the machine come last, so that they sway no other's verdict.
test-open-bugs: test-tools build
	.venv/bin/python -m pytest tests/bugs -m "not timing" --numprocesses $$(($$(nproc) / 3)) --maxschedchunk 1 -rfsX --durations 10
	.venv/bin/python -m pytest tests/bugs -m timing --numprocesses $$(($$(nproc) / 3)) --maxschedchunk 1 -rfsX --durations 10

fuzz:
	@scripts/fuzz $(ARGS)

differential: build
	@scripts/install-missing differential
	@cd tests && ../target/differential/venv/bin/python -m differential $(ARGS)

applications: build
	@scripts/install-missing applications
	target/applications/venv/bin/python -m pytest tests/applications/applications.py $(ARGS)

drill: test-tools build
	@scripts/drill $(NAME) $(ARGS)

bench: bench-tools build
	@target/benchmarks/venv/bin/python -m benchmarks $(ARGS)

slice: bench-tools build
	@target/benchmarks/venv/bin/python -m benchmarks.slice $(ARGS)

build-tools:
	@scripts/install-missing build

dist-tools:
	@scripts/install-missing dist

test-tools:
	@scripts/install-missing test

bench-tools:
	@scripts/install-missing bench
	$(MAKE) go-tools

go-tools:
	go build -C benchmarks/stock-driver -o ../../target/benchmarks/ . ./breadth ./delay
