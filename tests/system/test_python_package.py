"""The Python package."""

import csv
import io
import os
import shutil
import subprocess
import sys

import pandas
import pytest
from program import REPOSITORY, run_orbitwarp
from studies import FORMULA_NAME, MARKUP_NAME, compare_as_json, write_scenario

import orbitwarp
from orbitwarp._binary_tables import BINARY_TABLES
from orbitwarp._tables import parse_chunks

pytestmark = pytest.mark.release_only


@pytest.fixture
def run(finished_sweep):
    return orbitwarp.Sweep(finished_sweep).list_runs()["run"][0]


@pytest.mark.parametrize("name", orbitwarp.TableName.__args__)
def test_table_equals_the_export(run, name, tmp_path):
    if name == "beams":
        options = ["--set=beams.per_satellite=2", "--processes=1", "--output", tmp_path / "run"]
        run_orbitwarp("run", write_scenario(tmp_path), *options)
        run = orbitwarp.Run(tmp_path / "run")
    header, *rows = csv.reader(io.StringIO(run_orbitwarp("export", run.directory, name).stdout))
    table = run.read_table(name)
    assert list(table.columns) == header
    assert len(table) == len(rows) > 0
    for values, fields in zip(table.itertuples(index=False), rows):
        for value, field in zip(values, fields):
            assert pandas.isna(value) if field == "" else value == type(value)(field)


@pytest.mark.parametrize("name", sorted(BINARY_TABLES))
def test_binary_table_has_the_types_of_the_csv_table_and_is_writable(run, name):
    text = run_orbitwarp("export", run.directory, name).stdout
    expected = pandas.concat(parse_chunks(io.BytesIO(text.encode()), 10**6))
    table = run.read_table(name)
    pandas.testing.assert_frame_equal(table, expected, check_exact=True)
    assert len(list(run.read_chunks(name, chunk_rows=len(table)))) == 1
    table.loc[0, "flow"] = -1
    assert table["flow"].min() == -1


def test_statistics_have_the_original_names(run):
    summary = run.read_summary()
    assert set(run.read_statistics("flows")["traffic"]) == {"peer", MARKUP_NAME, FORMULA_NAME}
    delay_count = run.read_statistics("delay_histogram")["packets"].sum()
    assert delay_count == summary["total"]["measured"]["packets_delivered"]
    digests = run.read_statistics("epochs")["digest"]
    assert sum(int(digest, 16) for digest in digests) % 2**64 == int(summary["digest"], 16)


def test_integers_are_exact_and_names_are_text():
    text = f"packet,ended_ns,to_satellite,name\n{2**64 - 1},{2**63 - 1},,NA\n1,{2**53 + 1},7,007\n"
    (table,) = parse_chunks(io.BytesIO(text.encode()), 10)
    assert table["packet"].tolist() == [2**64 - 1, 1]
    assert table["ended_ns"].tolist() == [2**63 - 1, 2**53 + 1]
    assert table["to_satellite"].dtype == "Int64"
    assert table["name"].tolist() == ["NA", "007"]


def test_filters_and_chunks(run):
    packets = run.read_table("packets")
    expected = packets.query("flow == 0 and 10e9 <= ended_ns < 40.5e9").reset_index(drop=True)
    assert len(expected) > 0
    assert run.read_table("packets", flow=0, from_s=10, to_s=40.5).equals(expected)
    empty_table = run.read_table("packets", from_s=1000)
    assert empty_table.empty and empty_table.dtypes.equals(packets.dtypes)

    chunks = list(run.read_chunks("packets", chunk_rows=1000))
    assert len(chunks[0]) == 1000 and pandas.concat(chunks).equals(packets)
    abandoned_chunks = run.read_chunks("packets", chunk_rows=1)
    assert len(next(abandoned_chunks)) == 1
    abandoned_chunks.close()


def test_profile_has_the_machine_of_a_local_run(run):
    assert [machine["name"] for machine in run.profile()["machines"]] == ["localhost"]


def test_explain_counts_the_drops_of_a_flow(run):
    (worst,) = run.explain(top=1)["flows"]
    outcomes = run.read_table("packets", flow=worst["flow"])["outcome"]
    expected = outcomes[outcomes != "delivered"].value_counts().to_dict()
    assert run.explain(flow=worst["flow"])["drops_by_reason"] == expected


def test_corrupt_trace_raises(run, tmp_path):
    copy = orbitwarp.Run(shutil.copytree(run.directory, tmp_path / "run"))
    os.truncate(max((copy.directory / "objects").iterdir(), key=os.path.getsize), 100)
    with pytest.raises(orbitwarp.OrbitWarpError, match="corrupt"):
        copy.read_table("packets")


def test_run_takes_python_values(tmp_path):
    scenario = write_scenario(tmp_path)
    settings = {"duration_s": 2.5, "gateways.relay": False, "traffic.peer.name": 'a, "b" é'}
    run = orbitwarp.run(scenario, tmp_path / "run", settings=settings, processes=2)
    assert run.read_summary()["simulated_ns"] == 2_500_000_000
    assert run.read_summary()["traffic"][0]["name"] == 'a, "b" é'
    assert run.read_execution()["processes"] == 2
    with pytest.raises(orbitwarp.InputError, match="duration_s"):
        orbitwarp.run(scenario, tmp_path / "other", settings={"duration": 1}, quiet=True)


def test_sweep_and_compare(tmp_path):
    outages = [[], [{"nodes": [1, 2], "start_s": 0, "stop_s": 30}]]
    vary = {"routing.scheme": ["min_hop", "multipath"], "outages": outages}
    sweep = orbitwarp.sweep(write_scenario(tmp_path), tmp_path / "sweep", vary=vary)
    assert sweep.report.is_file()
    assert list(sweep.list_runs()["routing.scheme"]) == 2 * ["min_hop"] + 2 * ["multipath"]
    results = orbitwarp.compare(sweep, baseline="routing.scheme=multipath")
    expected = compare_as_json(sweep.directory, "--baseline", "C")["results"]
    assert list(results["mean"]) == [row["mean"] for row in expected]
    assert set(results.query("verdict == 'baseline'")["routing.scheme"]) == {"multipath"}


def build_wheel(repository):
    command = [sys.executable, "-m", "build", "--wheel", "--no-isolation"]
    subprocess.run(command, cwd=repository / "python", check=True)
    return next(repository.glob("python/dist/*.whl"))


def create_git_url(repository):
    git = ["git", "-C", repository, "-c", "user.name=Test", "-c", "user.email=test@example.org"]
    for arguments in (["init"], ["add", "."], ["commit", "--message=Add the package"]):
        subprocess.run([*git, *arguments], check=True)
    return f"git+{repository.as_uri()}#subdirectory=python"


@pytest.mark.parametrize("create_requirement", [build_wheel, create_git_url])
def test_installed_package_reads_a_run(run, tmp_path, create_requirement):
    repository = tmp_path / "repository"
    ignored = shutil.ignore_patterns("build", "dist", "*.egg-info")
    shutil.copytree(REPOSITORY / "python", repository / "python", ignore=ignored)
    environment = tmp_path / "environment"
    venv_options = ["--system-site-packages", "--without-pip"]
    subprocess.run([sys.executable, "-m", "venv", *venv_options, environment], check=True)
    python = [environment / "bin/python", "-I"]
    install = ["-m", "pip", "install", "--no-index", "--no-build-isolation"]
    subprocess.run([*python, *install, create_requirement(repository)], check=True)

    assert list(environment.rglob("orbitwarp/py.typed"))
    script = f"""
import importlib.metadata, orbitwarp
print(importlib.metadata.version("orbitwarp"), len(orbitwarp.{run!r}.read_table("nodes")))
"""
    output = subprocess.check_output([*python, "-c", script], text=True)
    assert output.split() == [run_orbitwarp("--version").stdout.split()[0], "166"]
