# The front door to the CMake build. Each target first installs whatever it lacks.

VENV ?= .venv
JOBS ?= $(shell nproc)
# Most tests' clusters wait more than they compute.
CLUSTERS ?= $(shell echo $$((($(JOBS) * 3 + 3) / 4)))
FUZZ_SECONDS ?= 600
PREFIX ?= /usr/local
CHECKPOINT ?= ibm-granite/granite-3.1-1b-a400m-instruct
# NumPy's threads would spin on every core in each of pytest's processes, and starve the clusters.
PYTEST = OPENBLAS_NUM_THREADS=1 $(VENV)/bin/pytest $(PYTEST_FLAGS)
SIDE_BY_SIDE = --numprocesses $(CLUSTERS) --dist worksteal
CXX_FILES = $(shell find $(wildcard src tests bench) -name '*.cc' -o -name '*.h')

# $(call build,FOLDER,TARGET,CMAKE OPTIONS)
build = { test -f $1/build.ninja || cmake -G Ninja -B $1 $3; } && cmake --build $1 --parallel $(JOBS) --target $2
# $(call pytest_in_turns,FOLDER). Exit code 5 says that PYTEST_FLAGS picked no test of that turn.
pytest_in_turns = { $(PYTEST) $(SIDE_BY_SIDE) -m 'not alone and not rebuilds' $1 || test $$? = 5; } && \
	{ $(PYTEST) -m alone $1 || test $$? = 5; }

.PHONY: moehub demo chat test test-real-model test-rebuilds sanitize sanitize-address sanitize-thread fuzz lint format \
	package install clean build-tools test-tools dev-tools
.NOTPARALLEL:

moehub: build-tools
	$(call build,build,moehub)

demo: moehub
	bench/demo.py build/moehub

chat: moehub $(VENV)/installed
	PYTHONPATH=bench:examples $(VENV)/bin/python scripts/chat.py build/moehub $(CHECKPOINT)

test: test-tools
	$(call build,build,all)
	ctest --test-dir build --parallel $(JOBS) --output-on-failure
	$(call pytest_in_turns,tests)

test-real-model: moehub $(VENV)/installed
	$(VENV)/bin/pytest -rs tests/trained/real_*.py

# Apart from the other tests, whose clusters these builds would starve.
test-rebuilds: moehub test-tools
	$(VENV)/bin/python tests/cluster/last_release.py
	$(VENV)/bin/python tests/cluster/next_release.py
	$(PYTEST) -m rebuilds tests/cluster/operator_tools/test_package.py
	$(PYTEST) $(SIDE_BY_SIDE) -m rebuilds --ignore tests/cluster/operator_tools/test_package.py tests

sanitize: sanitize-address sanitize-thread

sanitize-address: SANITIZERS = address,undefined
sanitize-thread: SANITIZERS = thread
# A sanitizer multiplies each cluster's work.
sanitize-address sanitize-thread: CLUSTERS = $(shell echo $$((($(JOBS) + 3) / 4)))
sanitize-address sanitize-thread: sanitize-%: test-tools
	$(call build,build-$*,moehub moehub_bad_core,-DMOEHUB_SANITIZE=$(SANITIZERS))
	export MOEHUB=build-$*/moehub TSAN_OPTIONS=suppressions=$(CURDIR)/tests/cluster/tsan_suppressions.txt; \
		$(call pytest_in_turns,tests/cluster)

fuzz: dev-tools
	$(call build,build-fuzz,fuzzers,-DCMAKE_CXX_COMPILER=clang++-19 -DMOEHUB_FUZZ=ON)
	scripts/fuzz.sh build-fuzz $(FUZZ_SECONDS) $(JOBS)

lint: dev-tools
	@clang-format-19 --dry-run --Werror $(CXX_FILES)
	$(VENV)/bin/ruff check
	$(VENV)/bin/ruff format --check
	$(VENV)/bin/mypy
	scripts/check_structure.py
	$(call build,build,build.ninja)
	run-clang-tidy-22 -p build -j $(JOBS) -quiet '$(CURDIR)/(src|tests|bench)/'

format: dev-tools
	@clang-format-19 -i $(CXX_FILES)
	$(VENV)/bin/ruff format

package: moehub
	cpack --config build/CPackConfig.cmake -B dist

install: moehub
	cmake --install build --prefix $(PREFIX)

clean:
	rm -rf build build-address build-thread build-fuzz dist

build-tools:
	@scripts/install_packages.sh packages.txt

test-tools: build-tools $(VENV)/installed
	@scripts/install_packages.sh packages-test.txt

dev-tools: test-tools
	@scripts/install_packages.sh packages-dev.txt

$(VENV)/installed: requirements-dev.txt | build-tools
	python3 -m venv $(VENV)
	$(VENV)/bin/pip install --quiet --no-deps --requirement $<
	touch $@
