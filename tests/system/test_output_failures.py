"""Commands lose no file and no run when their output is unwritable or names another file."""

import os
import resource
import shutil
import signal
import subprocess

import pytest
from program import PROGRAM, SCENARIOS, run_orbitwarp
from studies import read_summary

# The unused key gives a warning before the run starts.
SCENARIO = [SCENARIOS / "small.toml", "--set=duration_s=0.5", "--set=traffic.peer.sack=false"]
SCENARIO += ["--set=start_time_s=0"]


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("output") / "run"
    run_orbitwarp("run", *SCENARIO, "--output", directory)
    return directory


@pytest.fixture
def closed_pipe():
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "w") as stream:
        yield stream


@pytest.fixture
def full_device():
    with open("/dev/full", "w") as stream:
        yield stream


def list_printing_commands(run):
    return [
        ["check", *SCENARIO],
        ["check", *SCENARIO, "--json"],
        ["verify", run],
        ["explain", run],
        ["export", run, "packets"],
        ["compare", run],
        ["schemes"],
        ["init", "small", "--output=-"],
        ["--help"],
        ["--version"],
    ]


def test_unwritable_output_is_a_failure(run, full_device):
    for arguments in list_printing_commands(run):
        result = subprocess.run([PROGRAM, *arguments], stdout=full_device, stderr=subprocess.PIPE)
        assert result.returncode == 1, arguments
        assert b"cannot write standard output: No space left" in result.stderr, arguments


def test_reader_that_stops_early_is_no_failure(run, closed_pipe):
    for arguments in list_printing_commands(run):
        assert subprocess.call([PROGRAM, *arguments], stdout=closed_pipe) == 0, arguments
    bad_command = [PROGRAM, "check", run / "absent.toml"]
    assert subprocess.call(bad_command, stdout=closed_pipe, stderr=closed_pipe) == 2


@pytest.mark.parametrize("stream_name, expected_status", [("closed_pipe", 0), ("full_device", 1)])
@pytest.mark.parametrize("command", ["run", "sweep"])
def test_simulation_outlives_streams(request, run, tmp_path, command, stream_name, expected_status):
    stream = request.getfixturevalue(stream_name)
    arguments = [PROGRAM, command, *SCENARIO, "--processes=2", "--output", tmp_path]
    assert subprocess.call(arguments, stdout=stream, stderr=stream) == expected_status
    [manifest] = tmp_path.rglob("manifest.json")
    assert read_summary(manifest.parent) == read_summary(run)
    assert (tmp_path / "report.html").exists() == (command == "sweep")


def test_run_with_closed_streams_writes_no_message_into_its_files(run, tmp_path):
    command = ["sh", "-c", '"$@" <&- >&- 2>&-', "sh", PROGRAM, "run", *SCENARIO]
    assert subprocess.call([*command, "--output", tmp_path]) == 1
    assert read_summary(tmp_path) == read_summary(run)
    run_orbitwarp("verify", tmp_path)


@pytest.mark.parametrize(
    "name", ["manifest.json", "run.json", "stats/summary.json", "stats/flows.csv", "page.html"]
)
def test_compare_replaces_no_other_file(run, tmp_path, name):
    copy = shutil.copytree(run, tmp_path / "run")
    (copy / "page.html").write_text("<!DOCTYPE html>\n<title>Notes</title>")
    content = (copy / name).read_bytes()
    (tmp_path / "link.html").symlink_to(copy / name)
    for output in (copy / name, tmp_path / "link.html", copy):
        result = run_orbitwarp("compare", copy, "--output", output, expected_status=2)
        assert "not an earlier report" in result.stderr
    assert (copy / name).read_bytes() == content


@pytest.mark.parametrize(
    "name, printed_format, expected_start",
    [
        ("x.csv", "csv", "traffic,metric,"),
        ("x.CSV", "table", "traffic,metric,"),
        ("x.txt", "csv", "traffic,metric,"),
        ("x.json", "table", "{"),
        ("x.html", "json", "<!DOCTYPE html>"),
        ("x", "table", "<!DOCTYPE html>"),
    ],
)
def test_compare_replaces_its_own_file(run, tmp_path, name, printed_format, expected_start):
    output = tmp_path / name
    arguments = ["compare", run, "--format", printed_format, "--output", output]
    run_orbitwarp(*arguments)
    content = output.read_text()
    assert content.startswith(expected_start)
    output.write_text(content + "earlier")
    run_orbitwarp(*arguments)
    assert output.read_text() == content


def test_failed_write_keeps_the_earlier_report(run, tmp_path):
    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))

    arguments = ["compare", run, "--output", tmp_path / "report.html"]
    run_orbitwarp(*arguments)
    content = (tmp_path / "report.html").read_bytes()
    result = run_orbitwarp(*arguments, expected_status=1, preexec_fn=limit_file_size)
    assert "cannot write the report" in result.stderr
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [content]
