#!/usr/bin/env python3
"""Times whole runs, on this machine or on a cluster, and checks that their digests agree.

A case is a shipped scenario followed by options of `run` or `submit`. Programs alternate within
each repetition, and each repetition uses the next seed.

Example:
  bench/runs.py --program old/orbitwarp --program new/orbitwarp --repeats 3 \\
      'reference --processes 8' 'reference --processes 1 --set duration_s=60'
"""

import argparse
import itertools
import json
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
PHASES = ("events", "waiting", "handoff", "output", "checkpoint")
MEMORY_INTERVAL_S = 2


def measure_tree_memory_bytes(pid: int) -> int:
    """The proportional set size of a process and its descendants."""
    try:
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return 0
    own_bytes = sum(1024 * int(line.split()[1]) for line in lines if line.startswith("Pss:"))
    return own_bytes + sum(measure_tree_memory_bytes(int(child)) for child in children)


def run_locally(command: list[str], measures_memory: bool) -> dict[str, Any]:
    start_s = time.monotonic()
    figures: dict[str, Any] = {}
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while measures_memory and process.poll() is None:
            memory_gib = measure_tree_memory_bytes(process.pid) / 2**30
            figures["memory_gib"] = max(figures.get("memory_gib", 0), memory_gib)
            time.sleep(MEMORY_INTERVAL_S)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    return {"wall_s": time.monotonic() - start_s} | figures


def run_on_cluster(program: str, arguments: list[str], cluster: str, output: str) -> dict[str, Any]:
    """Times from `submit` until the output is saved."""
    start_s = time.monotonic()
    submit = [program, "submit", *arguments, "--wait", "--cluster", cluster]
    run_id = subprocess.check_output(submit, text=True).strip()
    wall_s = time.monotonic() - start_s
    subprocess.run([program, "fetch", run_id, "--cluster", cluster, "--output", output], check=True)
    subprocess.run([program, "delete", run_id, "--cluster", cluster], check=True)
    return {"wall_s": wall_s}


def summarize_run(directory: Path) -> dict[str, Any]:
    summary = json.loads((directory / "stats/summary.json").read_text())
    run = json.loads((directory / "run.json").read_text())
    worker_s = sum(run[f"{phase}_s"] for phase in PHASES)
    loads = [epoch["load_over_least_possible"] for epoch in run["epochs"]]
    return {
        "digest": summary["digest"],
        "simulated_s": summary["simulated_ns"] / 1e9,
        "million_events": summary["packet_events"] / 1e6,
        "output_gb": sum(path.stat().st_size for path in directory.rglob("*")) / 1e9,
        **{f"{phase}_share": run[f"{phase}_s"] / worker_s for phase in PHASES},
        **{key: run[key] for key in ("handoff_s", "rounds", "machine_rounds", "restarts")},
        "null_messages_per_event": run["null_messages"] / summary["packet_events"],
        "replica_events_per_event": run["halo_events"] / run["executed_events"],
        "least_lookahead_ms": min(epoch["lookahead_ns"] or 0 for epoch in run["epochs"]) / 1e6,
        "median_load": statistics.median(loads),
        "greatest_load": max(loads),
    }


def time_case(
    program: str, cluster: str | None, case: str, seed: int, measures_memory: bool
) -> dict[str, Any]:
    name, *arguments = shlex.split(case)
    arguments = [str(REPOSITORY / f"scenarios/{name}.toml"), f"--set=seed={seed}", *arguments]
    with tempfile.TemporaryDirectory() as output:
        if cluster:
            figures = run_on_cluster(program, arguments, cluster, output)
        else:
            figures = run_locally([program, "run", *arguments, "--output", output], measures_memory)
        inputs = json.loads(Path(output, "manifest.json").read_text())["inputs"]
        return figures | summarize_run(Path(output)) | {"inputs": json.dumps(inputs)}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--program", action="append", help="default: the release build")
    parser.add_argument(
        "--cluster",
        action="append",
        help="a cluster file, or one for each program; default: `run` on this machine",
    )
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--memory", action="store_true", help="sample memory, which costs time")
    options = parser.parse_args()

    programs = options.program or [str(REPOSITORY / "build/release/bin/orbitwarp")]
    clusters = options.cluster or [None]
    if len(clusters) not in (1, len(programs)):
        parser.error(f"got {len(clusters)} cluster files for {len(programs)} programs")

    digests: dict[str, str] = {}
    for seed in range(options.first_seed, options.first_seed + options.repeats):
        for case in options.cases:
            for program, cluster in zip(programs, itertools.cycle(clusters)):
                figures = time_case(program, cluster, case, seed, options.memory)
                expected_digest = digests.setdefault(figures.pop("inputs"), figures["digest"])
                values = " ".join(
                    f"{key}={round(value, 3) if isinstance(value, float) else value}"
                    for key, value in figures.items()
                    if value
                )
                print(f"{program} '{case}' seed={seed} {values}", flush=True)
                if figures["digest"] != expected_digest:
                    sys.exit(f"the same inputs gave digest {expected_digest} before")


if __name__ == "__main__":
    main()
