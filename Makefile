# The ways in. CMake and Ninja do the building, in build/<preset>.

JOBS ?= $(shell nproc)
# What `lint` and `format` look at: files or folders.
ONLY ?= .
FUZZ_SECONDS ?= 10
PREFIX ?= /usr/local
PYTHON := /usr/bin/python3

found = $(patsubst ./%,%,$(shell find $(ONLY) \( -name build -o -name node_modules -o -name '.?*' \) -prune -o -name '$(1)' -print | sort))
CXX_FILES = $(call found,*.cc) $(call found,*.h)
PYTHON_FILES = $(call found,*.py)
TYPED_FILES = $(foreach file,$(PYTHON_FILES),$(if $(filter test_%,$(notdir $(file))),,$(file)))
each = printf '%s\n' $(1) | xargs -r
configure = cmake --preset $(1) --log-level=WARNING >/dev/null
compile = $(call configure,$(1)) && cmake --build build/$(1) -j $(JOBS) --target $(2)

.PHONY: run build profile quick-build install uninstall deb test untimed-tests check lint format unit-test simulate sanitized-test thread-test fuzz system-test open-bugs valkey-test chart-test releases clean packages test-packages
.NOTPARALLEL:

run: quick-build
	exec build/lockstep up --dir data $(FLAGS)

# Compiles twice: once to take a profile of a working cluster, and once by that profile.
build: profile quick-build

profile: packages
	$(call compile,instrumented,lockstep)
	[ build/lockstep.profdata -nt build/instrumented/lockstep ] || scripts/train build/instrumented/lockstep build/lockstep.profdata

# By the last profile, if there is one.
quick-build: packages
	$(call compile,release,lockstep)
	install build/release/lockstep build/lockstep

install: build
	packaging/install-files build/lockstep "$(DESTDIR)" "$(PREFIX)"

uninstall:
	cd "$(DESTDIR)$(PREFIX)" && rm -rf bin/lockstep share/lockstep share/doc/lockstep \
	  lib/systemd/system/lockstep-log.service lib/systemd/system/lockstep-node.service \
	  lib/systemd/system/lockstep-backup.service lib/sysusers.d/lockstep.conf

deb: build
	packaging/make-deb build/lockstep build

test: untimed-tests system-test valkey-test chart-test thread-test
	@echo "All tests passed."

# These measure no time. The old releases and the linters take the cores that they leave idle.
untimed-tests: test-packages
	@mkdir -p build
	nice -n 19 $(MAKE) PACKAGES=installed releases lint >build/lint.log 2>&1 & \
	  $(MAKE) PACKAGES=installed build unit-test simulate sanitized-test fuzz; failed=$$?; \
	  wait $$! || failed=1; cat build/lint.log; exit $$failed

# Between edits. It shares one build with `unit-test` and `simulate`, and plants no bugs.
CHECK_SEEDS ?= 20
check: unit-test
	build/dev/simulate_bench --jobs $(JOBS) --first $(FIRST_SEED) --seeds $(CHECK_SEEDS)

unit-test: test-packages
	$(call compile,dev,tests benchmarks)
	ctest --test-dir build/dev -j $(JOBS) --output-on-failure

# Whole clusters on simulated machines: no seed may break a promise, and each planted bug must be found.
SEEDS ?= 500
FIRST_SEED ?= 1
BUGS := ack-before-fsync no-deduplication vote-from-old-disk late-prefetch-wins lease-from-receipt expire-by-local-clock early-read-always-stands threads-keep-old-runs offloaded-reads-keep-old-runs read-before-drain announced-a-round-early
simulate: test-packages
	$(call compile,dev,simulate_bench)
	build/dev/simulate_bench --jobs $(JOBS) --first $(FIRST_SEED) --seeds $(SEEDS)
	$(call each,$(BUGS)) -n 1 build/dev/simulate_bench --jobs $(JOBS) --seeds 1000 --plant

sanitized-test: test-packages
	$(call compile,sanitize,tests)
	ctest --test-dir build/sanitize -j $(JOBS) --output-on-failure

# A data race ends the process, which fails its test.
thread-test: export TSAN_OPTIONS = halt_on_error=1
thread-test: test-packages
	$(call compile,threads,io_test cache_test lockstep)
	build/threads/io_test --gtest_brief=1
	build/threads/cache_test --gtest_brief=1 --gtest_filter='*Threads*'
	LOCKSTEP=$(CURDIR)/build/threads/lockstep $(PYTHON) -m pytest -n 4 tests/test_threads.py

# FUZZ_PRESET=fuzz steers by comparisons too, which suits long runs and costs a build of its own.
FUZZ_PRESET ?= sanitize
fuzz: test-packages
	$(call compile,$(FUZZ_PRESET),fuzzers)
	$(call each,$(call found,*_fuzz.cc)) -n 1 -P $(JOBS) scripts/fuzz build/$(FUZZ_PRESET) $(FUZZ_SECONDS)

# A test runs a cluster of about six processes.
pytest = $(PYTHON) -m pytest -n $$((($(JOBS) + 3) / 4))
system-test: build releases test-packages
	$(pytest) $(TESTS)

# Most of these measure time, so they run one by one, and `test` leaves them out.
open-bugs: build releases test-packages
	$(PYTHON) -m pytest -m '' $(or $(TESTS),tests/open_bugs tests/unsteady)

# Debian 12 has no Valkey, whose newer commands Redis 7.0 lacks.
VALKEY := $(CURDIR)/build/valkey/bin/valkey-server
valkey-test: build test-packages
ifeq ($(shell command -v micromamba),)
	@echo "Left out: the comparisons with Valkey need micromamba."
else
	[ -x $(VALKEY) ] || micromamba create -y -q -p $(CURDIR)/build/valkey -c conda-forge 'valkey-server=9.1'
	REDIS_SERVER=$(VALKEY) $(pytest) tests/test_differential.py tests/test_migration.py tests/test_following.py -k 'with_valkey or deadlines_on_fields'
	REDIS_SERVER=$(VALKEY) $(pytest) tests/test_change_feed.py tests/test_export_expiry.py
endif

# Nor has it Helm.
HELM := $(CURDIR)/build/helm/bin/helm
chart-test: build test-packages
ifeq ($(shell command -v micromamba),)
	@echo "Left out: the tests of the Helm chart need micromamba."
else
	[ -x $(HELM) ] || micromamba create -y -q -p $(CURDIR)/build/helm -c conda-forge kubernetes-helm
	HELM=$(HELM) $(pytest) tests/test_chart.py
endif

# Earlier programs, as far as this checkout has their history. The last runs beside this one in a rolling upgrade, and
# the others leave logs and stopped directories.
RELEASES := 0.3.0=a25b17b 0.4.0=5ffb1b1 0.5.0=d6aa59b1 0.6.0=cd7822db
releases: packages
	$(call each,$(RELEASES)) -n 1 -P 3 scripts/build-release $$((($(JOBS) + 1) / 2))

lint: test-packages
	@$(call each,$(CXX_FILES)) clang-format-19 --dry-run --Werror
	@$(call each,$(PYTHON_FILES)) $(PYTHON) -m black --quiet --check --diff
	@$(call each,$(PYTHON_FILES)) $(PYTHON) -m flake8
	@$(call each,$(TYPED_FILES)) $(PYTHON) -m mypy --no-error-summary
	@$(call configure,lint)
	@$(call each,$(filter %.cc,$(CXX_FILES))) -n 1 -P $(JOBS) scripts/tidy

format: test-packages
	@$(call each,$(CXX_FILES)) clang-format-19 -i
	@$(call each,$(PYTHON_FILES)) $(PYTHON) -m black --quiet

clean:
	rm -rf build

packages:
ifneq ($(PACKAGES),installed)
	@scripts/install-packages packages.txt
endif

test-packages:
ifneq ($(PACKAGES),installed)
	@scripts/install-packages packages.txt packages-test.txt
	@command -v npm >/dev/null || echo npm | scripts/install-packages -
endif
