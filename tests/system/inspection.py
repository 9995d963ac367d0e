"""Reads the files and the process states that the program leaves."""

import json
from pathlib import Path

from program import run_orbitwarp

TABLES = "nodes links packets hops rtt tcp handovers positions series transfers".split()


def read_files(directory):
    return {
        path.relative_to(directory): path.read_bytes()
        for path in directory.rglob("*")
        if path.is_file()
    }


def read_json(path):
    return json.loads(path.read_text())


def read_results(run_directory):
    """The files of stats/ and the exported tables, by name."""
    results = {path.name: path.read_text() for path in (run_directory / "stats").iterdir()}
    return results | {name: run_orbitwarp("export", run_directory, name).stdout for name in TABLES}


def is_running(pid):
    """A process holds its locks and ports until its last thread has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
        state, thread_count = fields[0], int(fields[17])
        return state != "Z" or thread_count > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def list_child_pids(pid):
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for path in paths for child in path.read_text().split()]
