"""Upgrades three nodes of an earlier release that have archived, finished, running and queued runs.

The nodes are killed several times during the migration.
ORBITWARP_RELEASED_PROGRAM names that release's program.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

from inspection import TABLES, read_files, read_results
from loopback_cluster import SHORT_RUN, LoopbackCluster
from program import PROGRAM, SCENARIOS, run_orbitwarp, wait_until

# No model version changes the results of this run, so it continues after the upgrade.
UNAFFECTED_RUN = [
    SCENARIOS / "small.toml",
    "--set=traffic=[{name='udp', pattern='terminal_pairs', flows=400, rate_pps=10}]",
    "--set=terminals.setup_ms=0",
    "--set=duration_s=1500",
    "--set=output.packet_sample=100",
    "--set=output.hop_sample=1000",
    "--set=output.series_flows=2",
    "--checkpoint-interval-s=0.1",
]


def export_tables(program, directory):
    return [run_orbitwarp("export", directory, table, program=program).stdout for table in TABLES]


def interrupt_migration(cluster):
    command = [PROGRAM, "cluster", "up", "--local=3", "--slots=2", "--data", cluster.directory]
    for delay_s in (0.05, 0.1, 0.2, 0.3, 0.45, 0.6, 0.8, 1, 1.3):
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            time.sleep(delay_s)
            process.kill()
        cluster.stop_nodes()


def check_upgrade(cluster, directory):
    def fetch_run(run_id, name):
        cluster.run_command("fetch", run_id, "--output", directory / name)
        run_orbitwarp("verify", directory / name)
        return directory / name

    def read_traces(run_directory):
        files = read_files(run_directory / "objects")
        return {item for item in files.items() if item[0].suffix == ".trace"}

    archived_id = cluster.submit_run(*SHORT_RUN, "--wait")
    if (cluster.directory / "local-0/history.db").exists():
        wait_until(lambda: not list(cluster.directory.glob("*/markers/*.json")))
    finished_id = cluster.submit_run(*SHORT_RUN, "--wait")
    expected_tables = export_tables(cluster.program, fetch_run(finished_id, "finished-before"))
    arguments = [*UNAFFECTED_RUN, "--machines=3", "--processes=6"]
    running_id, queued_id = (cluster.submit_run(*arguments) for _ in range(2))
    cluster.wait_for_commit(running_id)
    saved_traces = read_traces(fetch_run(running_id, "running-before"))
    assert saved_traces
    status = cluster.get_run_status(running_id)
    assert (status["state"], cluster.get_run_status(queued_id)["state"]) == ("running", "queued")

    cluster.stop_nodes()
    cluster.program = PROGRAM
    interrupt_migration(cluster)
    cluster.start_nodes()
    assert cluster.get_run_status(running_id)["committed_ns"] >= status["committed_ns"]
    for name, run_id in [("archived", archived_id), ("finished", finished_id)]:
        assert cluster.get_run_status(run_id)["state"] == "finished"
        assert export_tables(PROGRAM, fetch_run(run_id, name)) == expected_tables
    run_orbitwarp("run", *UNAFFECTED_RUN, "--output", directory / "expected")
    expected_results = read_results(directory / "expected")
    for name, run_id in [("running", running_id), ("queued", queued_id)]:
        cluster.wait_for_state(run_id, "finished")
        assert read_results(fetch_run(run_id, name)) == expected_results, f"the {name} run differs"
    assert saved_traces < read_traces(directory / "running")
    wait_until(lambda: cluster.get_cluster_status()["under_replicated_objects"] == 0)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path:
        released_program = os.environ["ORBITWARP_RELEASED_PROGRAM"]
        with LoopbackCluster(Path(path) / "cluster", 3, released_program) as released_cluster:
            check_upgrade(released_cluster, Path(path))
    print("All four runs have the expected results.")
