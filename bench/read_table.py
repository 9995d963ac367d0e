#!/usr/bin/env python3
"""Times the Python package's `read_table` on an existing run, for one or more checkouts in turn.

    bench/read_table.py RUN_DIRECTORY [CHECKOUT...] [--table packets] [--repeats 3]

Each checkout needs a release build. The CPU time includes that of `orbitwarp export`.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

MEASUREMENT = """
import json, os, resource, sys
import orbitwarp, pandas
start = os.times()
table = orbitwarp.Run(sys.argv[1]).read_table(sys.argv[2])
end = os.times()
peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e6
checksum = int(pandas.util.hash_pandas_object(table).sum()) % 2**64
print(json.dumps({
    "rows": len(table),
    "cpu_s": round(sum(end[:4]) - sum(start[:4]), 2),
    "wall_s": round(end.elapsed - start.elapsed, 2),
    "peak_mb": round(peak_mb),
    "checksum": f"{checksum:016x}",
}))
"""


def measure_read_table(program: Path, run_directory: Path, table: str) -> Any:
    """Uses the Python package of the checkout in which `program` was built."""
    environment = os.environ | {
        "PYTHONPATH": str(program.parents[3] / "python/src"),
        "ORBITWARP_PROGRAM": str(program),
    }
    command = [sys.executable, "-B", "-c", MEASUREMENT, str(run_directory), table]
    return json.loads(subprocess.check_output(command, env=environment))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    default_checkout = Path(__file__).resolve().parents[1]
    parser.add_argument("checkouts", nargs="*", type=Path, default=[default_checkout])
    parser.add_argument("--table", default="packets")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for checkout in arguments.repeats * arguments.checkouts:
        program = checkout / "build/release/bin/orbitwarp"
        print(f"{checkout}:", measure_read_table(program, arguments.run_directory, arguments.table))


if __name__ == "__main__":
    main()
