# make         Builds $(BUILD)/bin/{ramvol,ramvol-anchor,ramvold}.
# make demo    Runs a CI job on a local cluster through crashes.
# make test    Runs the unit tests, the simulator and the system tests.
# make test-faults  Runs the system tests that wait for timeouts or need many CPUs.
# make test-kernels  Runs the mount's tests, or pytest with PYTEST_OPTIONS, on Debian 12's kernels
#              in QEMU. GUEST_OPTIONS go to tests/kernels/run_in_guests.py.
# make test-upgrade  Builds the earlier releases from the Git history, and tests them with this one.
# make bench   Compares ramvol with its peers, as root. BENCH_OPTIONS go to bench/compare.py.
# make package Builds $(BUILD)/ramvol_VERSION_ARCH.deb.
# make lint    Runs clang-format, clang-tidy, flake8, mypy and shellcheck.
# make fuzz    Runs each fuzzer for FUZZ_SECONDS, with Clang, ASan and UBSan.
# make fleet-sim  Runs the fault scenarios on a simulated fleet of 1,000 nodes, with FLEET_OPTIONS.
# make planted-bugs  Checks that the tests catch each bug in tests/planted_bugs, or those in BUGS.
# Each installs the Debian packages that it lacks. SANITIZE=address,undefined or SANITIZE=thread
# builds with sanitizers, in a directory of its own.

SANITIZE ?=
comma := ,
BUILD ?= build$(if $(SANITIZE),-$(subst $(comma),-,$(SANITIZE)))
PYTHON := /usr/bin/python3
FUZZ_SECONDS ?= 30

# A compiler takes up to 1.5 GiB. A system test mostly waits for timeouts, and takes up to 2 GiB.
core_count := $(shell nproc)
memory_gib := $(shell awk '/^MemAvailable/ { print int($$2 / 1048576) }' /proc/meminfo)
get_minimum = $(shell echo $$(( $(1) < $(2) ? $(1) : $(2) )))
JOBS ?= $(call get_minimum,$(core_count),$(memory_gib) * 2 / 3 + 1)
TEST_JOBS ?= $(call get_minimum,$(core_count) / 4 + 6,$(memory_gib) / 2 + 1)
# A test with the mark timed has 4 CPUs to itself, or all if there are fewer.
TIMED_TEST_JOBS ?= $(call get_minimum,($(core_count) < 4 ? 1 : $(core_count) / 4),$(TEST_JOBS))

.PHONY: all demo test test-faults test-kernels test-upgrade package bench bench-programs lint fuzz \
  fleet-sim planted-bugs clean
.NOTPARALLEL:

all:
	@scripts/install-packages build
	@test -f $(BUILD)/build.ninja -o -f $(BUILD)/Makefile || \
	  cmake -G Ninja -B $(BUILD) -DSANITIZE=$(SANITIZE) -DCMAKE_UNITY_BUILD=ON
	cmake --build $(BUILD) --parallel $(JOBS) --target programs

demo: all
	@scripts/install-packages demo
	@$(PYTHON) scripts/demo.py $(BUILD)/bin/ramvol

run_pytest = RAMVOL_BUILD_DIRECTORY="$(abspath $(BUILD))" $(PYTHON) -m pytest tests/system
define run_system_tests
$(run_pytest) -m "$(1) and not timed" -n $(TEST_JOBS)
$(run_pytest) -m "$(1) and timed" -n $(TIMED_TEST_JOBS) --exclusive-cpus
endef

test: all
	@scripts/install-packages package demo test
	@test -x $(BUILD)/tools/usr/bin/promtool || scripts/unpack-package prometheus $(BUILD)/tools
	cmake --build $(BUILD) --parallel $(JOBS) --target test_programs
	ctest --test-dir $(BUILD) --parallel $(JOBS) --output-on-failure
	$(call run_system_tests,not long_fault and not released)

test-faults: all
	@scripts/install-packages demo test
	cmake --build $(BUILD) --parallel $(JOBS) --target test_programs
	$(call run_system_tests,long_fault and not released)

# Under emulation a test takes up to 30 times as long.
guest_pytest := $(PYTHON) -m pytest -q --timeout 3000
cgroup_tests := $(addprefix tests/system/test_guest_,memory_cgroup.py mount_growth.py)
mount_tests := $(wildcard \
  $(addprefix tests/system/test_,file_*.py guest_*.py mount*.py private_*.py run*.py))
GUEST_COUNT ?= $(call get_minimum,$(core_count),$(memory_gib) / 3 + 1)
run_in_guests = $(PYTHON) tests/kernels/run_in_guests.py --build $(BUILD) --guests $(GUEST_COUNT) \
  $(GUEST_OPTIONS)
test-kernels: all
	@scripts/install-packages demo test test-kernels
	cmake --build $(BUILD) --parallel $(JOBS) --target test_programs
	$(run_in_guests) $(guest_pytest) $(or $(PYTEST_OPTIONS),$(mount_tests))
ifeq ($(PYTEST_OPTIONS)$(GUEST_OPTIONS),)
	$(run_in_guests) --kernel latest --cgroup-version 1 $(guest_pytest) $(cgroup_tests)
	$(run_in_guests) --kernel latest --cgroup-version 2 $(guest_pytest) $(cgroup_tests) \
	  tests/system/test_file_syncfs_and_unmount.py
endif

release_commit_0.1.0 := 049eba2
release_commit_0.2.0 := 0245c18
release_commit_0.3.0 := 4f265de
release_commit_0.4.0 := edc7ec7
releases := 0.1.0 0.2.0 0.3.0 0.4.0
releases_directory := $(abspath $(BUILD))/releases
$(releases_directory)/%/build/bin/ramvol:
	mkdir -p $(releases_directory)
	git archive --output=$(releases_directory)/$*.tar --prefix=$*/ $(release_commit_$*)
	tar -xf $(releases_directory)/$*.tar -C $(releases_directory)
	$(MAKE) -C $(releases_directory)/$* BUILD=build SANITIZE= all

test-upgrade: export RAMVOL_RELEASES_DIRECTORY = $(releases_directory)
test-upgrade: all $(foreach version,$(releases),$(releases_directory)/$(version)/build/bin/ramvol)
	@scripts/install-packages demo test
	cmake --build $(BUILD) --parallel $(JOBS) --target test_programs
	$(call run_system_tests,released)

package: all
	@scripts/install-packages package
	cd $(BUILD) && cpack

bench-programs: all
	@scripts/install-packages demo test bench
	cmake --build $(BUILD) --parallel $(JOBS) --target bench_programs

bench: bench-programs
	@$(PYTHON) bench/compare.py --build $(BUILD) $(BENCH_OPTIONS)

# Builds the programs that no test runs, and the generated headers that clang-tidy needs.
lint: all
	@scripts/install-packages demo test lint
	cmake --build $(BUILD) --parallel $(JOBS)
	scripts/lint $(BUILD) $(JOBS)

fuzz:
	@scripts/install-packages build fuzz
	@test -f build-fuzz/build.ninja || CC=clang-19 CXX=clang++-19 \
	  cmake -G Ninja -B build-fuzz -DSANITIZE=address,undefined,fuzzer-no-link
	cmake --build build-fuzz --parallel $(JOBS) --target fuzzers
	tests/fuzz/run_fuzzers.sh build-fuzz $(FUZZ_SECONDS) $(JOBS)

# Huge pages for the heap save a fifth of the time.
fleet-sim: all
	cmake --build $(BUILD) --parallel $(JOBS) --target ramvol-fleet-sim
	GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=0x4000000 \
	  $(BUILD)/tests/ramvol-fleet-sim --progress $(FLEET_OPTIONS)

planted-bugs:
	@scripts/install-packages build demo test
	@$(PYTHON) tests/planted_bugs/run.py --jobs $(JOBS) $(BUGS)

clean:
	rm -rf $(BUILD)
