#!/usr/bin/env python3
"""Times restart, failover and `status` of three local nodes, without and with a long history.

The past runs are synthetic copies of one run's record: every other one is deleted, and the rest
are finished. Their objects do not exist, so the leader checks them during the whole measurement.
"""

import argparse
import contextlib
import json
import mmap
import shutil
import signal
import sqlite3
import statistics
import struct
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import xxhash
import zstandard
from cluster import PROGRAM, REPOSITORY, run_command, start_cluster, time_command

sys.path.append(str(REPOSITORY / "tools/audit"))
from process_signals import send_signal  # noqa: E402

PAGE_BYTES = 4096


def write_page_checksums(path: Path) -> None:
    """As src/cluster/node/records/checksum_vfs.h defines them."""
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        for offset in range(0, len(content), PAGE_BYTES):
            end = offset + PAGE_BYTES - 8
            checksum = xxhash.xxh3_64_intdigest(content[offset:end], seed=offset)
            struct.pack_into("<Q", content, end, checksum)


def generate_rows(record: Any, run_count: int) -> Iterator[tuple[Any, ...]]:
    compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
    for index in range(1, run_count + 1):
        run_id = f"run-{index * 0x9E3779B97F4A7C15 % 2**64:016x}"
        user, label = f"user-{index % 21}", f"study-{index // 1000}"
        record |= {"id": run_id, "submission_index": index, "is_deleted": index % 2 == 1}
        record["tags"] |= {"user": user, "label": label}
        state = b"deleted" if record["is_deleted"] else b"finished"
        content = compressor.compress(json.dumps(record).encode())
        batch = 2 + index // 1000
        yield run_id.encode(), batch, index, user.encode(), label.encode(), state, content


def create_history(directory: Path, run_count: int) -> str:
    """Returns the id of the real run, which is the oldest."""
    paths = [directory / f"local-{index}/history.db" for index in range(3)]
    with start_cluster(directory):
        scenario = REPOSITORY / "scenarios/small.toml"
        run_id = run_command(PROGRAM, "submit", scenario, "--set=duration_s=2", "--wait")
        database = sqlite3.connect(paths[0])
        while not (rows := database.execute("SELECT record FROM runs").fetchall()):
            time.sleep(1)
    with contextlib.closing(database), database:
        record = json.loads(zstandard.decompress(rows[0][0]))
        database.execute("PRAGMA cache_size = -500000")
        statement = "INSERT INTO runs VALUES (?, ?, ?, ?, ?, ?, ?)"
        database.executemany(statement, generate_rows(record, run_count))
        database.execute("UPDATE progress SET batch = (SELECT max(batch) FROM runs)")
    write_page_checksums(paths[0])
    for path in paths[1:]:
        shutil.copyfile(paths[0], path)
    run_command("sync", *paths)
    print(f"{run_count} runs: {paths[0].stat().st_size / 1e6:.0f} MB per node")
    return run_id


def time_operations(directory: Path, run_id: str) -> dict[str, float]:
    start_s = time.monotonic()
    with start_cluster(directory):
        times_s = {"restart": time.monotonic() - start_s}
        queries = {"status": "", "status RUN": run_id, "status --label": "--label=study-0"}
        for name, arguments in queries.items():
            samples_s = [time_command(PROGRAM, "status", *arguments.split()) for _ in range(9)]
            times_s[name] = statistics.median(samples_s)
        cluster = json.loads(run_command(PROGRAM, "cluster", "status", "--json"))
        (leader,) = (node for node in cluster["nodes"] if node["name"] == cluster["leader"])
        assert send_signal([leader["pid"]], signal.SIGKILL, "node")
        times_s["failover"] = time_command(PROGRAM, "status")
    return times_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as parent:
        directories = {count: Path(parent) / str(count) for count in (0, options.runs)}
        run_ids = {count: create_history(path, count) for count, path in directories.items()}
        for _ in range(options.repeats):
            for count, path in directories.items():
                times_s = time_operations(path, run_ids[count]).items()
                print(f"{count:8}:", ", ".join(f"{name} {value:.3f} s" for name, value in times_s))


if __name__ == "__main__":
    main()
