#!/usr/bin/env python3
"""Times orbitwarp.Environment against the built-in scheme that makes the same choices.

The two run alternately, save the same output, and must give the same digest. The built-in time of
an epoch excludes the start-up, which is measured by a run of one microsecond.
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import orbitwarp


def time_run(options: argparse.Namespace, output: Path, duration_s: float) -> tuple[float, str]:
    """Returns the wall time and the digest."""
    start_s = time.perf_counter()
    settings = {"duration_s": duration_s}
    run = orbitwarp.run(
        options.scenario, output, settings=settings, processes=options.processes, quiet=True
    )
    return time.perf_counter() - start_s, run.read_summary()["digest"]


def compare_once(options: argparse.Namespace, directory: Path) -> None:
    startup_s, _ = time_run(options, directory / "startup", 1e-6)
    run_s, digest = time_run(options, directory / "built-in", options.duration_s)
    with orbitwarp.Environment(
        options.scenario,
        options.control,
        directory / "policy",
        {"duration_s": options.duration_s},
        processes=options.processes,
    ) as environment:
        start_s = time.perf_counter()
        observation, info = environment.reset(seed=1)
        reset_s = time.perf_counter() - start_s
        step_times_s = []
        for _ in range(environment.epoch_count):
            start_s = time.perf_counter()
            if options.control == "handover":
                action = observation["elevation_deg"].argmax(axis=1)
            else:
                action = observation["delay_ms"]
            observation, *_, info = environment.step(action)
            step_times_s.append(time.perf_counter() - start_s)
    if info["digest"] != digest:
        raise SystemExit(f"the episode has digest {info['digest']}, expected {digest}")
    epoch_s = (run_s - startup_s) / environment.epoch_count
    step_s = statistics.mean(step_times_s)
    print(
        f"reset {1000 * reset_s:.1f} ms, mean step {1000 * step_s:.1f} ms "
        f"(the last, which saves the run, {1000 * step_times_s[-1]:.1f} ms), "
        f"built-in epoch {1000 * epoch_s:.1f} ms, ratio {step_s / epoch_s:.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--control", choices=["handover", "routing"], default="handover")
    parser.add_argument("--duration-s", type=float, default=300)
    parser.add_argument("--processes", type=int)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for _ in range(options.repeats):
        with tempfile.TemporaryDirectory() as directory:
            compare_once(options, Path(directory))


if __name__ == "__main__":
    main()
