"""Adding, draining and removing nodes, and recovery from the loss of two etcd members."""

import shutil
import socket
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from inspection import read_json
from isolated_cluster import run_tool
from loopback_cluster import SHORT_RUN, LoopbackCluster, SavedRun
from namespace_call import call_in_namespaces
from program import run_orbitwarp, wait_until


def list_voters(cluster):
    nodes = cluster.get_cluster_status()["nodes"]
    return [node["name"] for node in nodes if node["metadata_status"] == "voter"]


def test_added_node_gets_an_address_of_its_own(tmp_path):
    run_orbitwarp("cluster", "init", "--hosts=ada,bob", "--port=8000", "--output", tmp_path)
    add = ["cluster", "add", "--cluster", tmp_path / "cluster.toml"]
    for arguments in (["cyd"], ["ada-2", "--host=ada"], ["dan", "--host=127.0.0.4", "--port=9000"]):
        run_orbitwarp(*add, *arguments)
    for arguments in (["bob"], ["eve", "--host=bob", "--port=8002"], ["..", "--host=eve"]):
        run_orbitwarp(*add, *arguments, expected_status=2)
    assert tomllib.loads((tmp_path / "cluster.toml").read_text())["nodes"][2:] == [
        {"name": "cyd", "host": "cyd", "port": 8000},
        {"name": "ada-2", "host": "ada", "port": 8003},
        {"name": "dan", "host": "127.0.0.4", "port": 9000},
    ]


def test_added_node_avoids_the_ports_of_runs(tmp_path):
    run_orbitwarp("cluster", "init", "--hosts=ada", "--output", tmp_path)
    file = tmp_path / "cluster.toml"
    for index in range(4):
        run_orbitwarp("cluster", "add", f"ada-{index}", "--host=ada", "--cluster", file)
    ports = [node["port"] for node in tomllib.loads(file.read_text())["nodes"]]
    assert ports == [7400, 7403, 7406, 7474, 7477]


def test_single_node_refuses_runs_and_grows_to_survive_its_own_loss(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 1) as cluster:
        assert "cluster add" in cluster.run_command("submit", *SHORT_RUN, expected_status=2).stderr
        cluster.add_node("local-1")
        run = SavedRun(cluster, tmp_path)
        cluster.add_node("local-2")
        wait_until(lambda: len(list_voters(cluster)) == 3)
        cluster.kill_nodes("local-0")
        run.check_output()


def test_cluster_works_at_once_without_its_removed_leader_and_can_admit_it_again(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        run = SavedRun(cluster, tmp_path)
        leader = cluster.get_cluster_status()["leader"]
        cluster.remove_node(leader)
        cluster.stop_nodes()
        cluster.start_nodes()
        run.check_output()

        cluster.run_command("cluster", "undrain", leader)
        cluster.node_count += 1
        cluster.start_nodes()
        wait_until(lambda: len(list_voters(cluster)) == 3)


def test_cluster_recovers_from_two_lost_members(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 4) as cluster:
        run = SavedRun(cluster, tmp_path)
        refusal = cluster.run_command("cluster", "recover", "local-1", expected_status=1)
        assert "needs no recovery" in refusal.stderr
        cluster.kill_nodes("local-0", "local-2")
        cluster.run_command("cluster", "recover", "local-1")
        run.check_output()
        cluster.remove_node("local-0")
        cluster.remove_node("local-2")
        cluster.stop_nodes()
        cluster.start_nodes()
        cluster.submit_run(*SHORT_RUN, "--wait")


def test_recovery_fails_while_a_member_with_an_unreadable_disk_answers(tmp_path):
    with LoopbackCluster(tmp_path, 3) as cluster:
        cluster.stop_nodes()
        (tmp_path / "local-1/metadata/etcd/9").symlink_to("9")
        with cluster.run_node("local-0"):
            with cluster.run_node("local-1"):
                failure = cluster.run_command("cluster", "recover", "local-0", expected_status=1)
            assert "local-1 (" in failure.stderr and "metadata/etcd/9" in failure.stderr
            cluster.run_command("cluster", "recover", "local-0")


def test_first_answer_after_a_recovery_has_the_runs_of_nodes_that_etcd_does_not_know(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        wait_until(lambda: len(list_voters(cluster)) == 3)
        cluster.stop_nodes()
        old_file = shutil.copy(cluster.file, cluster.file.with_name("old.toml"))
        cluster.add_node("local-3")
        run_id = cluster.submit_run(*SHORT_RUN, "--wait")
        marker = cluster.directory / f"local-3/markers/{run_id}.json"
        wait_until(lambda: marker.exists() and read_json(marker)["record"]["end_state"])
        cluster.stop_nodes()
        for name in ("local-0", "local-1"):
            shutil.rmtree(cluster.directory / name)
        # With this file, local-3 answers but cannot reach etcd, and so does not register.
        isolated_file = cluster.file.with_name("isolated.toml")
        isolated_file.write_text(
            cluster.file.read_text().replace("host = '127.0.0.1'", "host = '127.0.0.2'", 3)
        )
        with (
            cluster.run_node("local-0", old_file),
            cluster.run_node("local-1", old_file),
            cluster.run_node("local-3", isolated_file),
        ):
            cluster.run_command("cluster", "recover", "local-0")
            assert cluster.get_run_status(run_id)["committed_ns"] == 4 * 10**9


def test_added_name_of_a_removed_node_joins(tmp_path):
    with LoopbackCluster(tmp_path, 3) as cluster:
        expected_port = cluster.get_node_port(2)
        cluster.remove_node("local-2")
        cluster.run_command("cluster", "add", "local-2")
        assert cluster.get_node_port(2) == expected_port
        assert len(cluster.get_cluster_status()["nodes"]) == 3
        wait_until(lambda: len(list_voters(cluster)) == 3)
        cluster.stop_nodes()
        cluster.node_count += 1
        cluster.start_nodes()


def test_node_that_is_removed_before_its_start_stays_removed_under_an_old_file(tmp_path):
    with LoopbackCluster(tmp_path, 2) as cluster:
        cluster.run_command("cluster", "add", "local-2")
        old_file = shutil.copy(cluster.file, tmp_path / "old.toml")
        cluster.run_command("cluster", "remove", "local-2")
        cluster.kill_nodes("local-0")
        with cluster.run_node("local-0", old_file):
            cluster.run_command("cluster", "recover", "local-0")
            assert len(cluster.get_cluster_status()["nodes"]) == 2


@pytest.mark.xfail(reason="a removal is stored only in etcd", raises=AssertionError)
def test_removed_node_stays_removed_after_the_only_member_returns_with_an_old_disk(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        cluster.stop_nodes()
        old_disk = tmp_path / "old"
        ignore_sockets = shutil.ignore_patterns("scratch")
        shutil.copytree(cluster.directory / "local-0", old_disk, ignore=ignore_sockets)
        cluster.start_nodes()
        cluster.remove_node("local-2")
        cluster.stop_nodes()
        shutil.rmtree(cluster.directory / "local-0")
        old_disk.rename(cluster.directory / "local-0")
        cluster.start_nodes()
        assert len(cluster.get_cluster_status()["nodes"]) == 2
        cluster.add_node("local-2")
        wait_until(lambda: len(list_voters(cluster)) == 3)


def test_removed_node_leaves_two_copies_on_the_others(tmp_path):
    with LoopbackCluster(tmp_path / "cluster", 4) as cluster:
        run = SavedRun(cluster, tmp_path)
        removed_name = run.list_trace_copies()[0].parents[3].name
        cluster.run_command("cluster", "remove", removed_name)
        names = {node["name"] for node in cluster.get_cluster_status()["nodes"]}
        assert len(names) == 3 and removed_name not in names
        assert len(names & {copy.parents[3].name for copy in run.list_trace_copies()}) == 2
        run.check_output()


def test_drained_node_takes_copies_only_after_undrain(tmp_path):
    with LoopbackCluster(tmp_path, 3) as cluster:

        def list_holders_of_new_run():
            run_id = cluster.submit_run(*SHORT_RUN, "--wait")
            return {copy.parents[3].name for copy in cluster.list_copies(run_id)}

        cluster.run_command("cluster", "drain", "local-2")
        assert list_holders_of_new_run() == {"local-0", "local-1"}
        cluster.run_command("cluster", "drain", "local-1", expected_status=2)
        cluster.run_command("cluster", "undrain", "local-2")
        cluster.run_command("cluster", "drain", "local-1")
        assert list_holders_of_new_run() == {"local-0", "local-2"}


def test_cluster_restarts_after_a_removed_node_is_undrained(tmp_path):
    with LoopbackCluster(tmp_path, 3) as cluster:
        cluster.run_command("cluster", "remove", "local-1")
        cluster.run_command("cluster", "undrain", "local-1")
        wait_until(lambda: len(list_voters(cluster)) == 3)
        cluster.stop_nodes()
        cluster.start_nodes()


def test_node_is_added_beside_a_removed_one_and_can_be_removed_before_its_start(tmp_path):
    with LoopbackCluster(tmp_path, 3) as cluster:
        removed_port = cluster.get_node_port(2)
        cluster.remove_node("local-2")
        expected_nodes = tomllib.loads(cluster.file.read_text())["nodes"]
        cluster.run_command("cluster", "add", "local-3")
        assert cluster.get_node_port(2) != removed_port
        cluster.run_command("cluster", "remove", "local-3")
        assert tomllib.loads(cluster.file.read_text())["nodes"] == expected_nodes
        cluster.run_command("cluster", "remove", "local-3")
        cluster.run_command("cluster", "remove", "local-4", expected_status=2)
        cluster.stop_nodes()
        cluster.run_command("cluster", "add", "local-4")
        assert cluster.get_node_port(2) != removed_port


def test_member_that_returns_with_a_new_address_replaces_its_old_one(tmp_path):
    with LoopbackCluster(tmp_path, 3) as cluster:
        wait_until(lambda: len(list_voters(cluster)) == 3)
        cluster.kill_nodes("local-2")
        text = cluster.file.read_text().replace(".1'\nname = 'local-2'", ".2'\nname = 'local-2'")
        address = "listen_address = '127.0.0."
        cluster.file.write_text(text.replace(address + "1", address + "2"))
        cluster.start_nodes()

        def list_stored_members():
            path = tmp_path / "local-0/metadata/members.json"
            content = read_json(path)["content"] if path.exists() else {}
            return content.get("previous_members") == [] and content["members"]

        assert "127.0.0.2" in [member["host"] for member in wait_until(list_stored_members, 60)]
        cluster.kill_nodes("local-0")
        wait_until(lambda: {"local-1", "local-2"} <= set(list_voters(cluster)))


def remove_unresolvable_member(directory):
    """Returns the voters after the removal."""
    run_tool("ip link set lo up")
    for name, content in {"hosts": "127.0.0.1 lost\n", "nsswitch.conf": "hosts: files\n"}.items():
        (directory / name).write_text(content)
        subprocess.run(["mount", "--bind", directory / name, f"/etc/{name}"], check=True)
    with LoopbackCluster(directory / "cluster", 4) as cluster:
        cluster.stop_nodes()
        suffix = "'\nname = 'local-2'"
        text = cluster.file.read_text().replace(f"127.0.0.1{suffix}", f"lost{suffix}")
        assert "lost" in text
        cluster.file.write_text(text)
        cluster.start_nodes()
        wait_until(lambda: len(list_voters(cluster)) == 3)
        cluster.kill_nodes("local-2")
        (directory / "hosts").write_text("127.0.0.1 localhost\n")
        cluster.remove_node("local-2")
        wait_until(lambda: "local-3" in list_voters(cluster))
        return list_voters(cluster)


def test_lost_member_whose_host_does_not_resolve_is_replaced(tmp_path):
    voters = call_in_namespaces(remove_unresolvable_member, tmp_path)
    assert voters == ["local-0", "local-1", "local-3"]


def test_draining_node_stays_a_member_when_another_is_removed(tmp_path):
    with LoopbackCluster(tmp_path, 4) as cluster:
        cluster.run_command("cluster", "drain", "local-1")
        cluster.remove_node("local-0")
        wait_until(lambda: list_voters(cluster) == ["local-1", "local-2", "local-3"], 60)


@pytest.mark.parametrize("is_killed", [True, pytest.param(False, marks=pytest.mark.release_only)])
def test_removal_replaces_a_successor_that_fails_before_it_votes(tmp_path, is_killed):
    with LoopbackCluster(tmp_path, 5) as cluster, ThreadPoolExecutor() as pool:
        # Its etcd cannot listen for peers.
        with socket.create_server(("127.0.0.1", cluster.get_node_port(3) + 2)):
            removal = pool.submit(cluster.remove_node, "local-0")
            wait_until(lambda: "as a learner" in (tmp_path / "local-3.log").read_text())
            if is_killed:
                cluster.kill_nodes("local-3")
            removal.result()
        wait_until(lambda: list_voters(cluster) == ["local-1", "local-2", "local-4"])
