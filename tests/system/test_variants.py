"""Which runs `compare` reads, and which of them form a variant."""

import json
import shutil

import pytest
from program import run_orbitwarp
from studies import compare_as_json, read_summary, run_sweep, write_scenario

from orbitwarp import Environment

SITES = "name,latitude_deg,longitude_deg\na,48.9,2.4\nb,40.7,-74\n"
SHELL = "inclination_deg=55, planes=8, satellites_per_plane=8"
TRAFFIC = 'pattern="terminal_pairs", flows=3, rate_pps=2'
TABLES = {
    "traffic": [f'{{name="{name}", {TRAFFIC}}}' for name in "ab"],
    "shells": [f'{{name="s{km}", altitude_km={km}, {SHELL}}}' for km in (1500, 2000)],
    "terrestrial_links": [f'{{name="t{ms}", delay_ms={ms}}}' for ms in (1, 50)],
}


def compare_settings(directory, common, *setting_lists):
    """Compares one run per list of settings."""
    scenario = write_scenario(directory)
    runs = [directory / str(index) for index in range(len(setting_lists))]
    for run, settings in zip(runs, setting_lists):
        overrides = [f"--set={setting}" for setting in ["duration_s=2", *common, *settings]]
        run_orbitwarp("run", scenario, "--processes=1", f"--output={run}", *overrides)
    return compare_as_json(*runs)


@pytest.mark.parametrize("key", TABLES)
def test_order_of_named_tables_separates_variants(tmp_path, key):
    settings = [[f"{key}=[{', '.join(TABLES[key][::step])}]"] for step in (1, -1)]
    comparison = compare_settings(tmp_path, ["servers.count=1"], *settings)
    assert comparison["varied_settings"] == [f"{key}.order"]
    assert any("different flows" in text for text in comparison["warnings"]) == (key == "traffic")


def test_labels_omit_the_options_that_follow_from_another_setting(tmp_path):
    failure = "failures=[{laser_fraction=0.1, start_s=1}]"
    comparison = compare_settings(tmp_path, [], [], ["lasers.queue=codel"], [failure])
    assert "lasers.queue_target_ms" in comparison["varied_settings"]
    assert [variant["label"] for variant in comparison["variants"]] == [
        "failures.0.detection_s=(unset), lasers.queue=drop_tail",
        "failures.0.detection_s=(unset), lasers.queue=codel",
        "failures.0.detection_s=0, lasers.queue=drop_tail",
    ]


@pytest.mark.parametrize("rate_mbps, queue_bytes, count", [(400, 600_000, 2), (100, 150_000, 1)])
def test_default_queue_of_a_beam_follows_the_cell_rate(tmp_path, rate_mbps, queue_bytes, count):
    rates = [f"terminals.{direction}_mbps={rate_mbps}" for direction in ("uplink", "downlink")]
    stated = [f"terminals.queue_bytes={queue_bytes}"]
    comparison = compare_settings(tmp_path, ["beams.per_satellite=1", *rates], [], stated)
    assert len(comparison["variants"]) == count


def test_files_are_identified_without_their_directory(tmp_path):
    (tmp_path / "other").mkdir()
    (tmp_path / "sites.csv").write_text(SITES)
    (tmp_path / "other/sites.csv").write_text(SITES.replace("48.9", "48"))
    paths = ["sites.csv", "./sites.csv", tmp_path / "sites.csv", "other/sites.csv"]
    settings = [[f"gateways.file={path}", f"seed={seed}"] for seed, path in enumerate(paths)]
    variants = compare_settings(tmp_path, [], *settings)["variants"]
    assert [len(variant["runs"]) for variant in variants] == [3, 1]


def test_stated_default_of_a_scheme_option_is_the_same_variant(tmp_path):
    key = "handover.cell_capacity.terminals_per_beam"
    variants = compare_settings(tmp_path, [], [], [f"{key}=8", "seed=2"], [f"{key}=9"])["variants"]
    assert [variant["settings"] for variant in variants] == [{key: "8"}, {key: "9"}]


def test_policies_in_different_directories_are_different_variants(tmp_path):
    outputs = [tmp_path / name for name in ("ppo/eval", "dqn/eval", "greedy")]
    for output in outputs:
        settings = {"duration_s": 15}
        with Environment(write_scenario(tmp_path), output=output, settings=settings) as environment:
            observation, _ = environment.reset(seed=1)
            environment.step(observation["current"].clip(0))
    labels = [variant["label"] for variant in compare_as_json(*outputs)["variants"]]
    assert labels == ["policy ppo/eval", "policy dqn/eval", "policy greedy"]


def test_action_files_under_one_policy_name_are_different_variants(tmp_path):
    scenario, episode = write_scenario(tmp_path), tmp_path / "episode"
    with Environment(scenario, output=episode, settings={"duration_s": 15}) as environment:
        for sign in (1, -1):
            observation, _ = environment.reset(seed=1)
            scores = observation["mask"] * (100 + sign * observation["elevation_deg"])
            environment.step(scores.argmax(axis=1))
    files = [next(run.directory.glob("input/*actions*")) for run in environment.runs]
    variation = f"--vary=handover.replay.actions={files[0]},{files[1]}"
    run_orbitwarp("sweep", episode, variation, "--output", tmp_path / "sweep")
    assert len(compare_as_json(tmp_path / "sweep")["variants"]) == 2


def test_varied_table_may_not_discard_a_varied_key(tmp_path):
    variations = ["--vary=beams.per_cell=1,2", "--vary=beams={per_satellite=4},{per_satellite=8}"]
    assert "give --vary beams first" in run_sweep(tmp_path, *variations, expected_status=2).stderr
    run_sweep(tmp_path, *reversed(variations), "--set=duration_s=1")
    assert len(compare_as_json(tmp_path / "sweep")["variants"]) == 4


def test_sweep_refuses_another_run_in_its_directory(finished_sweep, tmp_path):
    run_sweep(tmp_path, "--set=duration_s=1")
    shutil.copytree(next(finished_sweep.glob("*-seed2")), tmp_path / "sweep/01-seed2")
    result = run_sweep(tmp_path, "--set=duration_s=1", "--seeds=2", expected_status=2)
    assert "01-seed2 holds a run with other input files" in result.stderr
    assert len(json.loads((tmp_path / "sweep/sweep.json").read_text())["runs"]) == 1


def test_run_refuses_the_directory_of_a_sweep(tmp_path):
    run_sweep(tmp_path, "--set=duration_s=1")
    arguments = ["run", write_scenario(tmp_path), "--output", tmp_path / "sweep"]
    assert "holds a sweep" in run_orbitwarp(*arguments, expected_status=2).stderr


def test_runs_beside_and_within_a_sweep_are_compared(finished_sweep, tmp_path):
    run_sweep(tmp_path)
    shutil.copytree(next(finished_sweep.glob("02-*-seed1")), tmp_path / "sweep/added")
    shutil.copytree(next(finished_sweep.glob("03-*-seed1")), tmp_path / "beside")
    (tmp_path / "sweep/cycle").symlink_to(".")
    assert len(compare_as_json(tmp_path / "sweep")["variants"]) == 2
    assert len(compare_as_json(tmp_path)["variants"]) == 3


def test_repeated_sweep_repairs_a_summary_and_keeps_other_directories(tmp_path):
    run_sweep(tmp_path, "--set=duration_s=1")
    run = tmp_path / "sweep/01-seed1"
    expected = read_summary(run)
    (run / "stats/summary.json").write_text("{")
    (tmp_path / "sweep/stats").mkdir()
    run_sweep(tmp_path, "--set=duration_s=1", "--seeds=2")
    assert read_summary(run) == expected
