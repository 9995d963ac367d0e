"""Compares stats/ and every export with those of other builds, on random scenarios.

ORBITWARP_OTHER_PROGRAMS lists their programs, separated by colons. Each runs with every instruction
set that the processor has.
"""

import os
import random
import sys
from itertools import product

from inspection import read_results
from program import run_orbitwarp
from random_scenarios import write_random_scenario
from reference_comparison import draw_layout, main

INSTRUCTION_SETS = ["sse2", "avx2", "avx512"]


def compare_builds(directory, seed, is_dense, _cluster, **features):
    scenario, settings = write_random_scenario(directory, seed, is_dense, **features)
    run_orbitwarp("run", scenario, "--output", directory / "expected", "--processes=1")
    expected = read_results(directory / "expected")
    generator = random.Random(f"layout {seed}")
    programs = os.environ["ORBITWARP_OTHER_PROGRAMS"].split(":")
    for index, (program, instruction_set) in enumerate(product(programs, INSTRUCTION_SETS)):
        output = directory / f"run{index}"
        arguments = [scenario, "--output", output, *draw_layout(generator, settings)]
        environment = os.environ | {"ORBITWARP_INSTRUCTION_SET": instruction_set}
        run_orbitwarp("run", *arguments, program=program, env=environment)
        names = {name for name, _ in read_results(output).items() ^ expected.items()}
        assert not names, f"{names} differ for {program} with {instruction_set}"


if __name__ == "__main__":
    sys.exit(main(compare_builds, __doc__))
