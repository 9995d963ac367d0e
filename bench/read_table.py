#!/usr/bin/env python3
"""Times the Python package's `read_table` on an existing run, for one or more checkouts in turn.

    bench/read_table.py RUN_DIRECTORY [CHECKOUT...] [--table packets] [--repeats 3]

Each checkout needs a release build. The CPU time includes that of `orbitwarp export`.
"""

import argparse
import os
import subprocess
import sys
from pathlib import Path

MEASUREMENT = """
import os, resource, sys
import orbitwarp, pandas
start = os.times()
table = orbitwarp.Run(sys.argv[1]).read_table(sys.argv[2])
end = os.times()
peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e6
checksum = int(pandas.util.hash_pandas_object(table).sum()) % 2**64
print(
    f"{len(table)} rows, {sum(end[:4]) - sum(start[:4]):.2f} s CPU, "
    f"{end.elapsed - start.elapsed:.2f} s wall, {peak_mb:.0f} MB, checksum {checksum:016x}"
)
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory")
    default_checkout = Path(__file__).resolve().parents[1]
    parser.add_argument("checkouts", nargs="*", type=Path, default=[default_checkout])
    parser.add_argument("--table", default="packets")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    command = [sys.executable, "-B", "-c", MEASUREMENT, arguments.run_directory, arguments.table]
    for checkout in arguments.repeats * arguments.checkouts:
        environment = os.environ | {
            "PYTHONPATH": str(checkout / "python/src"),
            "ORBITWARP_PROGRAM": str(checkout / "build/release/bin/orbitwarp"),
        }
        print(f"{checkout}:", subprocess.check_output(command, env=environment, text=True), end="")


if __name__ == "__main__":
    main()
