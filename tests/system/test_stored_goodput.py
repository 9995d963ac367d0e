"""The goodput and the transfers of runs that earlier releases stored."""

import shutil

import pytest
from inspection import read_files
from program import REPOSITORY, run_orbitwarp
from studies import compare_as_json, read_summary

SAMPLES = REPOSITORY / "tests/samples"
SWEEP = SAMPLES / "goodput-sweep-v4"
RUN = SWEEP / "01-seed1"
# The traffic of RUN whose interval can end at its stop, and the TCP table whose interval cannot.
EXACT_TRAFFIC = ["(all)", "burst", "web"]
STOPPED_TCP_TRAFFIC = "bulk"


def list_tables(summary):
    return {"(all)": summary["total"]} | {table["name"]: table for table in summary["traffic"]}


def compare_goodputs_bps(*directories):
    """By traffic, and then by seed."""
    return {
        row["traffic"]: {seed: 1e6 * value for seed, value in row["seed_values"].items()}
        for row in compare_as_json(*directories)["results"]
        if row["metric"] == "goodput_mbps"
    }


def resume_run(sample, output):
    run_orbitwarp("run", sample, "--output", output, "--resume", "--processes=1")
    return output


def derive_summary(sample, output):
    """As `fetch` does."""
    shutil.copytree(sample, output, ignore=shutil.ignore_patterns("stats"))
    return read_summary(resume_run(sample, output))


@pytest.mark.parametrize(
    "name",
    [
        "sweep-v1/02-random-seed1",
        "sampled-udp-v2",
        "sampled-tcp-v3",
        "lossy-tcp-v3",
        "goodput-sweep-v4/01-seed1",
    ],
)
def test_finished_run_keeps_its_stored_goodput(tmp_path, name):
    sample = SAMPLES / name
    output = resume_run(sample, shutil.copytree(sample, tmp_path / "run"))
    assert read_files(output / "stats") == read_files(sample / "stats")
    assert "stats/ matches" in run_orbitwarp("verify", output).stdout
    assert {name: [*values.values()] for name, values in compare_goodputs_bps(output).items()} == {
        traffic: [pytest.approx(table["goodput_bps"])]
        for traffic, table in list_tables(read_summary(sample)).items()
        if table["goodput_bps"] is not None
    }


def test_derived_statistics_equal_those_of_a_new_run(tmp_path):
    stored = list_tables(read_summary(RUN))
    derived = list_tables(derive_summary(RUN, tmp_path / "derived"))
    new = list_tables(read_summary(resume_run(RUN, tmp_path / "new")))
    assert stored["burst"]["goodput_bps"] != new["burst"]["goodput_bps"]
    assert stored["web"]["measured"]["transfers"] > new["web"]["measured"]["transfers"]
    for name in EXACT_TRAFFIC:
        assert derived[name] == new[name]
    bulk = derived[STOPPED_TCP_TRAFFIC]
    assert bulk["goodput_ignores_stop"] and bulk["goodput_end_ns"] == 8 * 10**9
    assert bulk["measured"]["goodput_bytes"] == bulk["goodput_bytes"] - bulk["warmup_goodput_bytes"]
    run_orbitwarp("verify", tmp_path / "derived")


@pytest.mark.parametrize("sample", [SAMPLES / "sampled-udp-v2", RUN])
def test_recomputed_run_has_the_derived_statistics(tmp_path, sample):
    shutil.copytree(sample / "input", tmp_path / "run/input")
    shutil.copy(sample / "initial-manifest.json", tmp_path / "run/manifest.json")
    recomputed = read_summary(resume_run(sample, tmp_path / "run"))
    assert recomputed == derive_summary(sample, tmp_path / "derived")


def test_resumed_run_has_the_derived_statistics(tmp_path):
    sample = SAMPLES / "goodput-checkpoint-v4"
    resumed = read_summary(resume_run(sample, shutil.copytree(sample, tmp_path / "run")))
    assert resumed == derive_summary(RUN, tmp_path / "derived")


@pytest.mark.parametrize("has_objects", [True, False])
def test_continued_sweep_starts_at_time_0_and_has_one_definition(tmp_path, has_objects):
    sweep = shutil.copytree(SWEEP, tmp_path / "sweep")
    run_orbitwarp("sweep", RUN / "input/scenario.toml", "--seeds=2", "--output", sweep)
    assert read_files(sweep / RUN.name) == read_files(RUN)
    if not has_objects:
        shutil.rmtree(sweep / RUN.name / "objects")
    comparison = compare_as_json(sweep)
    assert [run["start_time_s"] for run in comparison["variants"][0]["runs"]] == [0, 0]
    assert any("has no goodput_mbps" in warning for warning in comparison["warnings"])
    new = list_tables(read_summary(resume_run(RUN, tmp_path / "new")))
    first_goodputs_bps = {
        name: values["1"] for name, values in compare_goodputs_bps(sweep).items() if "1" in values
    }
    assert first_goodputs_bps == {
        name: pytest.approx(new[name]["goodput_bps"]) for name in EXACT_TRAFFIC if has_objects
    }
    seed_counts = {
        row["seed_count"] for row in comparison["results"] if row["metric"] == "transfer_p50_ms"
    }
    assert seed_counts == {2 if has_objects else 1}
