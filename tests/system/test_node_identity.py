"""A node refuses another cluster's data, and a second process cannot take a node's name."""

import shutil
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from inspection import read_files
from loopback_cluster import LONG_RUN, SHORT_RUN, LoopbackCluster
from program import PROGRAM, REPOSITORY, run_orbitwarp, wait_until


def create_stopped_cluster(directory):
    with LoopbackCluster(directory, 1) as cluster:
        return cluster


def get_refusal(cluster, data_directory, expected_status=2, name="local-0"):
    """Starts the node, which must exit without a change of `data_directory`."""
    (data_directory / "node.lock").touch()
    files = read_files(data_directory)
    arguments = ["node", "--name", name, "--data", data_directory]
    result = cluster.run_command(*arguments, expected_status=expected_status, timeout_s=60)
    assert read_files(data_directory) == files
    return result.stderr


def test_data_of_another_cluster_is_refused(tmp_path):
    cluster, other = (create_stopped_cluster(tmp_path / name) for name in ("own", "other"))
    assert "check --data and --cluster" in get_refusal(cluster, other.directory / "local-0")


def test_data_without_a_cluster_id_is_refused_by_a_new_cluster(tmp_path):
    cluster = create_stopped_cluster(tmp_path / "own")
    shutil.copytree(REPOSITORY / "tests/samples/nodes-v1/local-0", tmp_path / "old")
    assert "belongs to an older cluster" in get_refusal(cluster, tmp_path / "old")


def test_member_without_a_cluster_id_is_recognized_by_its_certificate(tmp_path):
    sample = REPOSITORY / "tests/samples/nodes-v1"
    for name in ("own", "other"):
        with LoopbackCluster(shutil.copytree(sample, tmp_path / name), 2):
            pass
        shutil.copy(sample / "local-0/node.json", tmp_path / name / "local-0")
    cluster = LoopbackCluster(tmp_path / "own", 2)
    assert "belongs to OrbitWarp cluster" in get_refusal(cluster, tmp_path / "other/local-0")
    with cluster:
        cluster.submit_run(*SHORT_RUN, "--wait")


def test_node_without_etcd_and_cluster_id_is_recognized_by_its_runs(tmp_path):
    samples = REPOSITORY / "tests/samples"
    cluster = LoopbackCluster(shutil.copytree(samples / "nodes-v1", tmp_path / "own"), 2)
    shutil.unpack_archive(samples / "cluster-v3.tar.xz", tmp_path / "other")
    shutil.rmtree(tmp_path / "other/local-1/metadata")
    for name in ("own", "other"):
        (tmp_path / name / "local-1/metadata/etcd").mkdir(parents=True)
    with cluster:
        cluster.kill_nodes("local-1")
        refusal = get_refusal(cluster, tmp_path / "other/local-1", name="local-1")
        assert "belongs to another cluster" in refusal
        cluster.stop_nodes()
        shutil.copy(samples / "nodes-v1/local-1/node.json", tmp_path / "own/local-1")
        with cluster.run_node("local-1") as log_path:
            assert "waiting for local-0 to confirm" in log_path.read_text()
            cluster.start_nodes()


@pytest.mark.release_only
def test_node_without_cluster_id_is_refused_if_the_others_elect_no_leader(tmp_path):
    samples = REPOSITORY / "tests/samples"
    with LoopbackCluster(shutil.copytree(samples / "nodes-v1", tmp_path / "own"), 3) as cluster:
        pass
    shutil.unpack_archive(samples / "cluster-v3.tar.xz", tmp_path / "other")
    shutil.rmtree(tmp_path / "other/local-1/metadata")
    (tmp_path / "other/local-1/metadata/etcd").mkdir(parents=True)
    with cluster.run_node("local-0"), cluster.run_node("local-2"):
        refusal = get_refusal(cluster, tmp_path / "other/local-1", name="local-1")
    assert "no leader" in refusal and "check --data and --cluster" in refusal


def test_node_without_cluster_id_is_recognized_by_a_run_that_only_etcd_knows(tmp_path):
    directory = shutil.copytree(REPOSITORY / "tests/samples/nodes-v1", tmp_path / "cluster")
    with LoopbackCluster(directory, 4) as cluster:
        for command in ("remove", "undrain"):
            cluster.run_command("cluster", command, "local-1")
        cluster.submit_run(*LONG_RUN)
        cluster.stop_nodes()
        for path in directory.glob("*/history.db"):
            path.unlink()
        for path in directory.glob("local-[023]/markers/*"):
            path.rename(directory / "local-1/markers" / path.name)
        shutil.copy(REPOSITORY / "tests/samples/nodes-v1/local-1/node.json", directory / "local-1")
        cluster.start_nodes()


@pytest.mark.parametrize("name", ["node.json", "metadata/members.json"])
def test_corrupt_file_is_named_with_a_remedy_that_works(tmp_path, name):
    cluster = create_stopped_cluster(tmp_path)
    path = tmp_path / "local-0" / name
    path.write_text('{"format_version": 1')
    arguments = ["node", "--name=local-0", "--data", tmp_path / "local-0"]
    message = cluster.run_command(*arguments, expected_status=1, timeout_s=30).stderr
    assert str(path) in message and "delete" in message.lower()
    path.unlink()
    with cluster:
        pass


@pytest.mark.parametrize("has_own_address", [False, True])
def test_second_process_with_the_name_of_the_leader_has_no_effect(tmp_path, has_own_address):
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:

        def get_processes():
            status = cluster.get_cluster_status()
            nodes = [(node["host"], node["pid"], node["etcd_pid"]) for node in status["nodes"]]
            return all(node[2] for node in nodes) and (status["leader"], nodes)

        leader, nodes = wait_until(get_processes)
        text = cluster.file.read_text()
        text = text.replace("listen_address = '127.0.0.1'", "listen_address = '127.0.0.2'")
        if has_own_address:
            text = text.replace(f".1'\nname = '{leader}'", f".2'\nname = '{leader}'")
        assert text.count("127.0.0.2") == 1 + has_own_address
        file = cluster.file.with_name("duplicate.toml")
        file.write_text(text)
        log_path = tmp_path / "duplicate.log"
        command = [PROGRAM, "node", "--cluster", file, "--name", leader, "--data", tmp_path / "new"]
        with log_path.open("w") as log, subprocess.Popen(command, stdout=log) as process:
            try:
                wait_until(lambda: f"another process is node {leader}" in log_path.read_text(), 60)
                cluster.submit_run(*SHORT_RUN, "--wait")
                assert get_processes()[1] == nodes
                assert "this node is the leader" not in log_path.read_text()
            finally:
                process.kill()


def test_refused_processes_do_not_take_the_names_of_silent_nodes(tmp_path):
    names = ("local-2", "local-3")
    with LoopbackCluster(tmp_path / "cluster", 4) as cluster:
        other = LoopbackCluster(tmp_path / "other", 4)
        shutil.copytree(cluster.directory / "credentials", other.directory / "credentials")
        text = cluster.file.read_text().replace("address = '127.0.0.1'", "address = '127.0.0.2'")
        for name in names:
            text = text.replace(f".1'\nname = '{name}'", f".2'\nname = '{name}'")
        other.file.write_text(text)
        with other.run_node(names[0]) as member_log, other.run_node(names[1]) as other_log:
            for log_path in (member_log, other_log):
                wait_until(lambda: "another process is node" in log_path.read_text(), 60)
            cluster.kill_nodes(*names)
            time.sleep(5)
            assert {node["host"] for node in cluster.get_cluster_status()["nodes"]} == {"127.0.0.1"}
            assert "learner" not in member_log.read_text()


def test_stored_members_follow_new_addresses_in_the_cluster_file(tmp_path):
    with LoopbackCluster(tmp_path, 4) as cluster:
        run_id = cluster.submit_run(*SHORT_RUN, "--wait")
        cluster.remove_node("local-2")
        cluster.stop_nodes()
        cluster.file.write_text(cluster.file.read_text().replace("127.0.0.1", "127.0.0.2"))
        cluster.start_nodes()
        assert cluster.get_run_status(run_id)["state"] == "finished"


def test_data_path_works_up_to_its_limit_and_is_refused_beyond(tmp_path):
    directory = tmp_path / ("x" * 240)
    directory /= "x" * (493 - len(f"{directory}//local-0"))
    with LoopbackCluster(directory, 2) as cluster:
        cluster.submit_run(*SHORT_RUN, "--wait")
    for arguments in (
        ["cluster", "up", "--local=2", f"--data={directory}x"],
        ["node", "--name=local-0", "--cluster", cluster.file, f"--data={directory}x/local-0"],
    ):
        message = run_orbitwarp(*arguments, expected_status=2).stderr
        assert "has 494 bytes; the limit is 493" in message
        assert list(directory.parent.iterdir()) == [directory]


def test_concurrent_additions_are_all_in_the_cluster_file(tmp_path):
    run_orbitwarp("cluster", "init", "--hosts=first", "--output", tmp_path)
    file = tmp_path / "cluster.toml"
    names = [f"node-{index}" for index in range(16)]
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(lambda name: run_orbitwarp("cluster", "add", name, "--cluster", file), names))
    nodes = tomllib.loads(file.read_text())["nodes"]
    assert {node["name"] for node in nodes} == {"first", *names}
