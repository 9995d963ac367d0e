"""A run keeps some of its checkpoints, which are stored like its other output."""

from pathlib import Path

from cut_comparison import assert_equal_results
from inspection import read_json, read_results
from loopback_cluster import SHORT_RUN, LoopbackCluster
from program import SCENARIOS, run_orbitwarp, wait_until

EVERY_BOUNDARY = "--checkpoint-interval-s=0"


def list_kept_epochs(run_directory):
    manifest = read_json(run_directory / "manifest.json")
    return [kept["epoch"] for kept in manifest.get("kept_checkpoints", [])]


def list_kept_objects(run_directory):
    kept = read_json(run_directory / "manifest.json")["kept_checkpoints"]
    return [item for entry in kept for item in entry["statistics"] + entry["checkpoints"]]


def test_a_run_keeps_one_checkpoint_per_interval(tmp_path):
    arguments = [SCENARIOS / "small.toml", "--set=duration_s=200", EVERY_BOUNDARY]
    for interval_s, expected_epochs in {None: [4, 8, 12], 100: [6, 12], 0: []}.items():
        output = tmp_path / str(interval_s)
        options = [] if interval_s is None else [f"--keep-interval-s={interval_s}"]
        run_orbitwarp("run", *arguments, *options, "--output", output)
        assert list_kept_epochs(output) == expected_epochs
        assert len(list(output.glob("objects/*.checkpoint"))) == len(expected_epochs)
    checkpoint = next(tmp_path.glob("None/objects/*.checkpoint"))
    checkpoint.write_bytes(checkpoint.read_bytes()[::-1])
    assert checkpoint.name in run_orbitwarp("verify", tmp_path / "None", expected_status=1).stderr


def test_kept_checkpoints_stay_within_their_share_of_the_disk(tmp_path):
    settings = ["duration_s=0.4", "epoch_s=0.01", "traffic.0.flows=200000", "terminals.setup_ms=0"]
    settings += ["traffic.0.rate_pps=0.01", "output.packet_sample=0"]
    options = [*(f"--set={setting}" for setting in settings), "--keep-interval-s=0.01"]
    run_orbitwarp("run", SCENARIOS / "small.toml", *options, EVERY_BOUNDARY, "--output", tmp_path)
    sizes = [item["size_bytes"] for item in list_kept_objects(tmp_path)]
    assert 8e6 < sum(sizes) <= 16e6
    assert len(list_kept_epochs(tmp_path)) < 39


def test_time_ranges_keep_checkpoints_with_their_statistics(tmp_path):
    arguments = [Path(__file__).with_name("time_ranges.toml"), "--keep-interval-s=4"]
    run_orbitwarp("run", *arguments, "--output", tmp_path / "normal")
    options = ["--time-ranges=3", "--processes=3", EVERY_BOUNDARY]
    run_orbitwarp("run", *arguments, *options, "--output", tmp_path / "ranges")
    assert len(list_kept_epochs(tmp_path / "ranges")) >= 2
    run_orbitwarp("verify", tmp_path / "ranges")
    assert_equal_results(tmp_path / "ranges", read_results(tmp_path / "normal"))


def test_a_cluster_saves_repairs_fetches_and_deletes_kept_checkpoints(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        options = ["--keep-interval-s=1", EVERY_BOUNDARY, "--machines=2", "--processes=2"]
        run_id = cluster.submit_run(*SHORT_RUN, *options, "--wait")
        output = tmp_path / "fetched"
        cluster.run_command("fetch", run_id, "--output", output)
        assert not list(output.glob("objects/*.checkpoint"))
        cluster.run_command("fetch", run_id, "--output", output, "--checkpoints")
        cluster.run_command("fetch", run_id, "--output", output)
        assert list_kept_epochs(output) == [1, 2, 3]
        run_orbitwarp("verify", output)
        names = [item["name"] for item in list_kept_objects(output)]
        assert all(len(cluster.list_copies(run_id, name)) >= 2 for name in names)
        cluster.list_copies(run_id, names[-1])[0].unlink()
        wait_until(lambda: len(cluster.list_copies(run_id, names[-1])) >= 2)
        cluster.run_command("delete", run_id)
        wait_until(lambda: not cluster.list_copies(run_id))
