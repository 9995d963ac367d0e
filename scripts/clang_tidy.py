"""Runs clang-tidy on C++ sources in parallel, and skips those that have passed unchanged.

The cache is $XDG_CACHE_HOME/orbitwarp/clang-tidy. Its key is the text of the source and of all its
headers, the compiler's arguments, and the configuration and the version of clang-tidy.
"""

import argparse
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

# Debian's default version, 14, cannot parse the ranges of libstdc++.
CLANG_TIDY = "clang-tidy-22"
CLANG = "clang++-22"
REPOSITORY = Path(__file__).resolve().parents[1]
CACHE_HOME = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
CACHE_DIRECTORY = CACHE_HOME / "orbitwarp/clang-tidy"
# An element of ExtraArgs or ExtraArgsBefore in the output of --dump-config.
EXTRA_ARGUMENT = re.compile(r"^  - '(-.*)'$", re.MULTILINE)

Outcome = Literal["cached", "passed", "failed"]


class CachedClangTidy:
    def __init__(self, build_directory: Path) -> None:
        self.command = [CLANG_TIDY, "--quiet", "-p", str(build_directory)]
        self.version = subprocess.check_output([CLANG_TIDY, "--version"])
        self.entries = json.loads((build_directory / "compile_commands.json").read_text())

    def compute_key(self, source: Path) -> str | None:
        """Returns None unless `source` has exactly one compile command and can be preprocessed."""
        entries = [entry for entry in self.entries if entry["file"] == str(source)]
        if len(entries) != 1:
            return None
        configuration = subprocess.check_output([*self.command, "--dump-config", source])
        arguments = [
            *EXTRA_ARGUMENT.findall(configuration.decode()),
            *shlex.split(entries[0]["command"])[1:],
        ]
        # Unlike plain -E, -frewrite-includes keeps the macros and the NOLINT comments. clang-tidy
        # defines __clang_analyzer__.
        preprocessor = subprocess.run(
            [CLANG, *arguments, "-D__clang_analyzer__", "-w", "-E", "-frewrite-includes", "-o-"],
            cwd=entries[0]["directory"],
            capture_output=True,
        )
        if preprocessor.returncode != 0:
            return None
        command = shlex.join(self.command + arguments).encode()
        key_input = b"\0".join([self.version, configuration, command, preprocessor.stdout])
        # Other checkouts share the cache.
        return hashlib.sha256(key_input.replace(bytes(REPOSITORY), b"\0")).hexdigest()

    def check_source(self, source: Path) -> Outcome:
        key = self.compute_key(source)
        if key and (CACHE_DIRECTORY / key).exists():
            return "cached"
        result = subprocess.run(
            [*self.command, source], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        print(result.stdout, end="", flush=True)
        if result.returncode != 0:
            return "failed"
        # The files may have changed during the check.
        if key and key == self.compute_key(source):
            (CACHE_DIRECTORY / key).touch()
        return "passed"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path, help="contains compile_commands.json")
    parser.add_argument("sources", type=Path, nargs="+")
    arguments = parser.parse_args()
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    clang_tidy = CachedClangTidy(arguments.build_directory)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        outcomes = list(executor.map(clang_tidy.check_source, map(Path.resolve, arguments.sources)))
    print(
        f"clang-tidy: {outcomes.count('failed')} of {len(outcomes)} sources failed, "
        f"{outcomes.count('cached')} had passed unchanged"
    )
    return int("failed" in outcomes)


if __name__ == "__main__":
    sys.exit(main())
