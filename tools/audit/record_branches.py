#!/usr/bin/env python3
"""Like record_history.py, but each run is a branch of a parent that is deleted while it starts.

The parent ends at --at-s, and lacks the `--set KEY+=...` arguments of the workload, which must act
at that time or later. The workload must set duration_s.
The second before --at-s is also replayed from the parent, concurrently with its deletion.
"""

import argparse
import random
import shlex
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from history import Operation
from record_history import Recorder, create_parser, hash_bytes, select_model_arguments

MAX_DELETION_DELAYS_S = [0.05, 0.2, 1, 3]


class BranchRecorder(Recorder):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options)
        self.interval = [f"--from-s={options.at_s - 1}", f"--to-s={options.at_s}"]

    def select_cluster(self) -> list[str]:
        return ["--cluster", next(self.cluster_files)]

    def hash_table(self, directory: str, name: str) -> str:
        return hash_bytes(self.run_program(["export", directory, name, *self.interval]))

    def record_rows(self, operation: Operation, arguments: list[str]) -> None:
        with tempfile.TemporaryDirectory() as parent:
            directory = str(Path(parent) / "output")
            self.record_command(
                operation,
                [*arguments, "--output", directory],
                lambda _: {name: self.hash_table(directory, name) for name in ("packets", "hops")},
            )

    def submit_run(self, workload: str) -> Operation:
        scenario, *settings = select_model_arguments(workload)
        changes = [setting for setting in settings if "+=" in setting]
        parser = argparse.ArgumentParser()
        parser.add_argument("--set", action="append")
        layout = parser.parse_known_args(shlex.split(workload)[1:])[1]
        parent_settings = [setting for setting in settings if setting not in changes]
        parent_settings.append(f"--set=duration_s={self.options.at_s}")
        parent = self.record_command(
            Operation("parent", workload),
            ["submit", scenario, *parent_settings, *layout, "--wait", *self.select_cluster()],
            lambda output: {"id": output.split()[0].decode()},
        )
        if parent.exit_status != 0:
            return parent
        changes += [setting for setting in settings if "duration_s=" in setting]
        with ThreadPoolExecutor() as executor:
            arguments = ["replay", parent.run_id, *self.interval, *self.select_cluster()]
            replay = executor.submit(self.record_rows, Operation("replay", workload), arguments)
            branch = executor.submit(
                self.record_command,
                Operation("submit", workload),
                ["submit", "--from", parent.run_id, *changes, *layout, *self.select_cluster()],
                lambda output: {"id": output.decode().strip()},
            )
            time.sleep(random.uniform(0, random.choice(MAX_DELETION_DELAYS_S)))
            arguments = ["delete", parent.run_id, *self.select_cluster()]
            self.record_command(Operation("delete", workload), arguments, lambda _: {})
            replay.result()
            return branch.result()

    def record_history(self) -> None:
        super().record_history()
        samples = ["--set=output.packet_sample=1", "--set=output.hop_sample=1"]
        for workload in self.options.workload:
            arguments = ["run", *select_model_arguments(workload), *samples]
            self.record_rows(Operation("replay-reference", workload), arguments)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--at-s", type=float, required=True, help="the duration of each parent")
    BranchRecorder(parser.parse_args()).record_until_terminated()


if __name__ == "__main__":
    main()
