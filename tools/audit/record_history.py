#!/usr/bin/env python3
"""Keeps runs going on a cluster, and records every submit, status and fetch for check_history.py.

Each --workload is one client. It submits its run, polls and fetches it until it has ended, and
repeats that until --duration-s has passed or SIGTERM arrives. Then all runs are queried and
fetched once more, and each workload is run on this machine as the fault-free reference.

Several --cluster files are used in turn. If each lists another node first, every node gets
requests. With --conditional-requests, each run is submitted twice at once with one key, and the
failed and cancelled runs of the client are deleted by a filter, which must match none.

Example:
  record_history.py --cluster cluster.toml --history history.jsonl --duration-s 600 \\
      --workload 'scenarios/small.toml --set duration_s=3000 --processes 4 --machines 2' \\
      --workload 'scenarios/small.toml' --export links --export 'packets --flow 0'
"""

import argparse
import hashlib
import itertools
import json
import shlex
import signal
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

from history import ENDED_STATES, Operation, append_record, group_by_run, read_operations

COMMAND_TIMEOUT_S = 3600
SUBMIT_RETRY_INTERVAL_S = 1
EXPORT_BLOCK_ROWS = 256


def hash_bytes(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:16]


def hash_row_blocks(table: bytes, block_rows: int) -> list[str]:
    """Omits an incomplete last block, so that a prefix of a table gives a prefix of the hashes."""
    rows = table.splitlines(keepends=True)
    return [
        hash_bytes(b"".join(rows[end - block_rows:end]))
        for end in range(block_rows, len(rows) + 1, block_rows)
    ]


def select_model_arguments(workload: str) -> list[str]:
    """Drops the options that choose a layout."""
    parser = argparse.ArgumentParser()
    parser.add_argument("--set", action="append", default=[])
    scenario, *options = shlex.split(workload)
    return [scenario, *(f"--set={setting}" for setting in parser.parse_known_args(options)[0].set)]


class Recorder:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.cluster_files = itertools.cycle(options.cluster)
        self.label = f"audit-{uuid.uuid4().hex}"
        self.submission_deadline_s = time.monotonic() + options.duration_s
        # Recorded times stay ordered even if the system clock is set.
        self.clock_offset_s = time.time() - time.monotonic()

    def stop_submitting(self) -> None:
        self.submission_deadline_s = time.monotonic()

    def run_program(self, arguments: list[str]) -> bytes:
        return subprocess.run(
            [self.options.program, *arguments],
            capture_output=True,
            check=True,
            timeout=COMMAND_TIMEOUT_S,
        ).stdout

    def record_command(
        self,
        operation: Operation,
        arguments: list[str],
        parse_result: Callable[[bytes], dict[str, Any]],
    ) -> Operation:
        operation.start_s = time.monotonic() + self.clock_offset_s
        try:
            try:
                output = self.run_program(arguments)
            finally:
                operation.end_s = time.monotonic() + self.clock_offset_s
        except subprocess.CalledProcessError as error:
            operation.exit_status = error.returncode
            operation.error = error.stderr.decode(errors="replace").strip()
        else:
            operation.result = parse_result(output)
            operation.run_id = operation.run_id or operation.result.get("id", "")
        append_record(self.options.history, operation)
        return operation

    def fingerprint_output(self, directory: Path) -> dict[str, Any]:
        """`totals` must match once a run has finished, `blocks` and `objects` at all times."""
        tables = {f"stats/{path.name}": path.read_bytes() for path in directory.glob("stats/*")}
        if not tables:
            return {"committed_ns": 0, "totals": {}, "blocks": {}, "objects": {}}
        epoch_rows = tables["stats/epochs.csv"].splitlines(keepends=True)
        time_filter = []
        if json.loads((directory / "manifest.json").read_bytes()).get("has_partial_epoch"):
            # The rest of that epoch will add rows among these, so only `objects` covers them.
            partial_epoch = dict(zip(epoch_rows[0].split(b","), epoch_rows.pop().split(b",")))
            seconds, nanoseconds = divmod(int(partial_epoch[b"start_ns"]), 10**9)
            time_filter = [f"--to-s={seconds}.{nanoseconds:09}"]
        blocks = {"stats/epochs.csv": hash_row_blocks(b"".join(epoch_rows), 1)}
        for export in self.options.export if len(epoch_rows) > 1 else []:
            arguments = ["export", str(directory), *shlex.split(export), *time_filter]
            tables[export] = self.run_program(arguments)
            blocks[export] = hash_row_blocks(tables[export], EXPORT_BLOCK_ROWS)
        return {
            "committed_ns": json.loads(tables["stats/summary.json"])["simulated_ns"],
            "totals": {name: hash_bytes(content) for name, content in tables.items()},
            "blocks": blocks,
            "objects": {
                path.name: hash_bytes(path.read_bytes()) for path in directory.glob("objects/*")
            },
        }

    def record_output(self, operation: Operation, arguments: list[str]) -> Operation:
        # A new directory for every fetch, because an incremental one would hide lost output.
        with tempfile.TemporaryDirectory() as parent:
            directory = Path(parent) / "output"
            return self.record_command(
                operation,
                [*arguments, "--output", str(directory)],
                lambda _: self.fingerprint_output(directory),
            )

    def record_submit(self, workload: str, key: str = "") -> Operation:
        tags = [f"--key={key}", f"--label={self.label}"] if key else []
        return self.record_command(
            Operation("submit", workload, key=key),
            ["submit", *shlex.split(workload), *tags, "--cluster", next(self.cluster_files)],
            lambda output: {"id": output.decode().strip()},
        )

    def submit_run(self, workload: str) -> Operation:
        if not self.options.conditional_requests:
            return self.record_submit(workload)
        with ThreadPoolExecutor() as executor:
            attempts = executor.map(self.record_submit, [workload] * 2, [uuid.uuid4().hex] * 2)
            return min(attempts, key=lambda attempt: attempt.exit_status != 0)

    def record_filtered_delete(self) -> None:
        run_filter = [f"--label={self.label}", "--state=failed,cancelled"]
        self.record_command(
            Operation("delete", ""),
            ["delete", *run_filter, "--cluster", next(self.cluster_files)],
            lambda _: {},
        )

    def record_status(self, submission: Operation) -> Operation:
        return self.record_command(
            Operation("status", submission.workload, submission.run_id),
            ["status", submission.run_id, "--json", "--cluster", next(self.cluster_files)],
            json.loads,
        )

    def record_fetch(self, submission: Operation) -> Operation:
        return self.record_output(
            Operation("fetch", submission.workload, submission.run_id),
            ["fetch", submission.run_id, "--cluster", next(self.cluster_files)],
        )

    def poll_until_ended(self, submission: Operation) -> None:
        while self.record_status(submission).result.get("state") not in ENDED_STATES:
            if time.monotonic() > self.submission_deadline_s + self.options.drain_timeout_s:
                return
            time.sleep(self.options.status_interval_s)

    def fetch_periodically(self, submissions: list[Operation], has_ended: threading.Event) -> None:
        """Fetches the current run and its predecessor, whose output is at rest."""
        while not has_ended.wait(self.options.fetch_interval_s):
            for submission in submissions[-2:]:
                self.record_status(submission)
                self.record_fetch(submission)
            if self.options.conditional_requests:
                self.record_filtered_delete()

    def run_client(self, workload: str) -> None:
        submissions: list[Operation] = []
        has_ended = threading.Event()
        with ThreadPoolExecutor() as executor:
            fetcher = executor.submit(self.fetch_periodically, submissions, has_ended)
            try:
                while time.monotonic() < self.submission_deadline_s:
                    submission = self.submit_run(workload)
                    if submission.exit_status == 0:
                        submissions.append(submission)
                        self.poll_until_ended(submission)
                    else:
                        time.sleep(SUBMIT_RETRY_INTERVAL_S)
            finally:
                has_ended.set()
            fetcher.result()

    def record_final_state(self, submission: Operation) -> None:
        self.poll_until_ended(submission)
        self.record_fetch(submission)

    def record_history(self) -> None:
        self.options.history.touch()
        with ThreadPoolExecutor(len(self.options.workload)) as executor:
            clients = [executor.submit(self.run_client, item) for item in self.options.workload]
            # Only this thread runs signal handlers, and a signal to another does not wake it.
            while wait(clients, timeout=0.5).not_done:
                pass
            for client in clients:
                client.result()
            operations = read_operations(self.options.history)
            submissions = [run.submission for run in group_by_run(operations)]
            list(executor.map(self.record_final_state, submissions))
        known = {operation.workload for operation in operations if operation.command == "reference"}
        for workload in sorted(set(self.options.workload) - known):
            self.record_output(
                Operation("reference", workload),
                ["run", *select_model_arguments(workload), *shlex.split(self.options.run_options)],
            )

    def record_until_terminated(self) -> None:
        signal.signal(signal.SIGTERM, lambda *_: self.stop_submitting())
        self.record_history()


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--program", default="orbitwarp")
    parser.add_argument("--cluster", action="append", required=True, help="the cluster file")
    parser.add_argument("--conditional-requests", action="store_true", help="keys and filters")
    parser.add_argument("--history", type=Path, required=True, help="created, or continued")
    parser.add_argument("--workload", action="append", required=True, help="arguments of submit")
    parser.add_argument("--export", action="append", default=[], help="a table to compare")
    parser.add_argument("--run-options", default="", help="the layout of the reference runs")
    parser.add_argument("--duration-s", type=float, default=600)
    parser.add_argument("--drain-timeout-s", type=float, default=3600, help="for the last runs")
    parser.add_argument("--status-interval-s", type=float, default=0.2)
    parser.add_argument("--fetch-interval-s", type=float, default=10)
    return parser


if __name__ == "__main__":
    Recorder(create_parser(__doc__).parse_args()).record_until_terminated()
