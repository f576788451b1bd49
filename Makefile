# Needs Python 3.11 or newer with its headers, and a C compiler. Everything else is installed into .venv.

# An interpreter that was built with profile-guided optimisation saves about 5% of the CPU.
FIRST_PYTHON = $(shell for p in python3 python3.11 python3.12 python3.13 python3.14 /usr/bin/python3; do \
	$$p -c 'import os, sys, sysconfig as c; assert sys.version_info >= (3, 11); $(1)' 2>/dev/null \
	&& echo $$p && break; done)
IS_OPTIMISED := import ensurepip; os.stat(c.get_path("include") + "/Python.h"); \
	assert "--enable-optimizations" in c.get_config_var("CONFIG_ARGS") or sys.base_prefix == "/usr"
PYTHON ?= $(or $(call FIRST_PYTHON,$(IS_OPTIMISED)),$(call FIRST_PYTHON))
VENV ?= .venv
BIN := $(VENV)/bin
JOBS ?= auto
NATIVE := src/entlink/_native.abi3.so

.PHONY: demo test long-run drills open-bugs check sanitize format wheel clean

demo: $(NATIVE) $(VENV)/.installed
	$(BIN)/entlink demo

# Many images forbid bytecode files, and each process that a test starts would then compile entlink.
test: check
	PYTHONDONTWRITEBYTECODE= $(BIN)/pytest -q -rfEs -n $(JOBS) --dist worksteal $(TESTS)

# Every rule of the independent check. It needs eight idle cores, and no disk's delays may count.
long-run: $(NATIVE) $(VENV)/.installed-dev
	TMPDIR=/dev/shm PYTHONDONTWRITEBYTECODE= $(BIN)/pytest -q -rPs checks/test_long_run.py -k '$(ONLY)'

# The independent check's scripted faults. They need four cores.
drills: $(NATIVE) $(VENV)/.installed-dev
	TMPDIR=/dev/shm PYTHONDONTWRITEBYTECODE= $(BIN)/pytest -q -rs checks/test_drills.py

# The bugs that have no fix yet, and that take long to show. Each script gets three cores.
open-bugs: $(NATIVE) $(VENV)/.installed-dev
	$(BIN)/pytest -q -rsX -n $$((($$(nproc) + 2) / 3)) --dist worksteal checks/open_bugs

check: $(NATIVE) $(VENV)/.installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-cache --no-logo

# The native module's tests, on a copy that is built to catch bad memory use and overflows.
sanitize: $(VENV)/.installed-dev
	rm -rf build/sanitized && mkdir -p build && cp -r src build/sanitized
	CFLAGS='-fsanitize=address,undefined -fno-sanitize-recover=all' \
		$(BIN)/python native/build.py $(NATIVE:src/%=build/sanitized/%)
	LD_PRELOAD=$$(cc -print-file-name=libasan.so) ASAN_OPTIONS=detect_leaks=0 PYTHONMALLOC=malloc \
		PYTHONPATH=build/sanitized $(BIN)/pytest -q -n $(JOBS) --maxprocesses 8 \
		tests/wire tests/simulator tests/runtime/test_udp.py tests/runtime/test_listener.py \
		tests/runtime/test_syncer.py tests/runtime/test_quiet_wakes.py tests/virtual/test_stalls.py

format: $(VENV)/.installed-dev
	$(BIN)/ruff check --fix-only .
	$(BIN)/ruff format .

wheel: | $(BIN)/pip
	$(BIN)/pip wheel --quiet --no-deps --wheel-dir dist .

clean:
	rm -rf $(VENV) $(NATIVE) build dist .hypothesis .mypy_cache .pytest_cache .ruff_cache

$(BIN)/pip:
	$(if $(PYTHON),,$(error entlink needs Python 3.11 or newer: run make PYTHON=/path/to/it))
	$(PYTHON) -m venv $(VENV)

$(NATIVE): $(wildcard native/*.[ch]) native/build.py | $(BIN)/pip
	$(BIN)/python native/build.py

$(VENV)/.installed: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable .
	@touch $@

$(VENV)/.installed-dev: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	@touch $@ $(VENV)/.installed
