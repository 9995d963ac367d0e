"""`fetch` says why it waits for output that has lost both copies."""

import subprocess

from loopback_cluster import LONG_RUN, LoopbackCluster, SavedRun
from program import PROGRAM, wait_until


def test_fetch_names_the_resource_that_a_recomputation_waits_for(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 2) as cluster:
        run = SavedRun(cluster, tmp_path)
        blocker_id = cluster.submit_run(*LONG_RUN, "--processes=4", "--machines=2", "--priority=1")
        cluster.wait_for_commit(blocker_id)
        for copy in run.list_trace_copies():
            copy.unlink()
        wait_until(lambda: "slots" in cluster.get_run_status(run.id)["reason"])

        options = ["--output", tmp_path / "after", "--cluster", cluster.file]
        command = [PROGRAM, "fetch", run.id, *options]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as fetch:
            line = fetch.stderr.readline()
            assert line.startswith("waiting to fetch") and "recomputing" in line and "slots" in line
            cluster.run_command("cancel", blocker_id)
            fetch.communicate()
        assert fetch.returncode == 0
        run.check_output()
