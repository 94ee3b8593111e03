PYTHON ?= python3
BIN := .venv/bin
PYTEST := $(BIN)/pytest --numprocesses auto --dist loadgroup

.PHONY: install demo test test-all lint

install: .venv/installed .venv/pandas

# An editable install compiles nothing, which under PYTHONDONTWRITEBYTECODE costs each process 0.3 s.
.venv/installed: pyproject.toml constraints.txt src/vicinal/__init__.py hatch_build.py $(wildcard src/vicinal/native/*.[ch])
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "Python 3.11 or later is needed: try make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint constraints.txt --editable '.[dev]'
	$(BIN)/python -m compileall -q src
	touch $@

# Tests' own processes must not find pandas, since Arrow would import it, and hide any dependence on it.
.venv/pandas: .venv/installed
	$(BIN)/pip install --quiet --constraint constraints.txt --no-deps --upgrade --target $@ pandas
	touch $@

demo: install
	$(BIN)/vicinal demo

test: install
	$(PYTEST) -m 'not slow' $(PYTEST_ARGS)

test-all: install
	$(PYTEST) $(PYTEST_ARGS)

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
