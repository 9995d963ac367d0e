"""Runs the commands of README.md and docs/.

The `sh` blocks of a page run in order as one script, in a directory that holds copies of
scenarios/ and examples/. So do its `python` blocks. Each simulation is cut to DURATION_S. A block
whose first line starts with `# Needs`, such as `# Needs root.`, gets a syntax check only.
"""

import os
import re
import shlex
import shutil
import subprocess
import sys

import pytest
from markdown_links import list_broken_links
from program import PROGRAM, REPOSITORY

pytestmark = pytest.mark.release_only

DURATION_S = 0.5
PAGES = [*REPOSITORY.glob("README.md"), *sorted(REPOSITORY.glob("docs/**/*.md"))]
CODE_BLOCK = re.compile(r"^ *```(sh|bash|python)\n(.*?)^ *```", re.MULTILINE | re.DOTALL)
# These scripts build, test or benchmark the whole project, so the test only checks that they exist.
REPOSITORY_COMMAND = re.compile(
    r"^ *(?:\S*python3 )?(?:\./)?((?:scripts|bench|\.ci)/[\w./-]+)(?:.*\\\n)*.*", re.MULTILINE
)

PROGRAM_WRAPPER = f"""#!/bin/sh
case "$1" in
  run|submit|sweep) set -- "$@" --set duration_s={DURATION_S} --set output.warmup_s=0 ;;
esac
exec {shlex.quote(str(PROGRAM))} "$@"
"""


def list_commands(page):
    """Returns (is_runnable, shell text) for each code block of `page`."""
    return [
        (
            not code.lstrip().startswith("# Needs"),
            f"python3 -c {shlex.quote(code)}\n" if language == "python" else code,
        )
        for language, code in CODE_BLOCK.findall(page.read_text())
    ]


def create_environment(binary_directory):
    binary_directory.mkdir()
    (binary_directory / "orbitwarp").write_text(PROGRAM_WRAPPER)
    (binary_directory / "orbitwarp").chmod(0o755)
    (binary_directory / "python3").symlink_to(sys.executable)
    environment = {key: value for key, value in os.environ.items() if key != "ORBITWARP_CLUSTER"}
    return environment | {
        # CMake finds the package for plugins beside the program.
        "PATH": f"{binary_directory}:{PROGRAM.parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(REPOSITORY / "python/src"),
        "ORBITWARP_PROGRAM": "orbitwarp",
    }


def run_page(page, temporary_directory):
    commands = list_commands(page)
    for _, code in commands:
        subprocess.run(["bash", "-n"], input=code, text=True, check=True)
        for path in REPOSITORY_COMMAND.findall(code):
            assert (REPOSITORY / path).is_file()

    directory = temporary_directory / "work"
    for name in ("scenarios", "examples"):
        shutil.copytree(REPOSITORY / name, directory / name)
    script = "".join(code for is_runnable, code in commands if is_runnable)
    try:
        subprocess.run(
            ["bash", "-eux", "-c", REPOSITORY_COMMAND.sub("", script)],
            cwd=directory,
            env=create_environment(temporary_directory / "bin"),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            timeout=1800,
            check=True,
        )
    finally:
        for cluster_file in directory.glob("*/cluster.toml"):
            subprocess.run([PROGRAM, "cluster", "down", "--data", cluster_file.parent])
        shutil.rmtree(directory)


@pytest.mark.parametrize("page", list(filter(list_commands, PAGES)), ids=lambda page: page.name)
def test_commands_succeed(page, tmp_path):
    run_page(page, tmp_path)


def test_links_have_their_files_and_headings():
    assert list_broken_links(REPOSITORY) == []


def test_broken_links_are_detected(tmp_path):
    (tmp_path / "CHANGELOG.md").write_text("## The `run` command\n")
    links = ["CHANGELOG.md#the-run-command", "CHANGELOG.md#other", "absent.md"]
    (tmp_path / "README.md").write_text(" ".join(f"[text]({link})" for link in links))
    assert list_broken_links(tmp_path) == ["README.md: CHANGELOG.md#other", "README.md: absent.md#"]


def test_readme_lists_every_page():
    readme = (REPOSITORY / "README.md").read_text()
    names = [page.name for page in REPOSITORY.glob("docs/*.md")]
    assert [name for name in names if f"(docs/{name})" not in readme] == []


def test_wrong_command_is_detected(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("```sh\norbitwarp compare --no-such-option\norbitwarp --version\n```\n")
    with pytest.raises(subprocess.CalledProcessError):
        run_page(page, tmp_path)
