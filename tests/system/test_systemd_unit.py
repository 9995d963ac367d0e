"""The systemd unit of a node."""

import configparser
import subprocess

from loopback_cluster import LoopbackCluster
from program import PROGRAM, REPOSITORY

UNIT = REPOSITORY / "packaging/orbitwarp-node@.service"


def test_systemd_accepts_the_unit(tmp_path):
    instance = tmp_path / "orbitwarp-node@ada.service"
    instance.write_text(UNIT.read_text().replace("ExecStart=orbitwarp", f'ExecStart="{PROGRAM}"'))
    command = ["systemd-analyze", "verify", "--recursive-errors=no", instance]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")


def test_command_of_the_unit_starts_a_node(tmp_path):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(UNIT)
    command = unit["Service"]["ExecStart"]
    for text, value in [
        ("/etc/orbitwarp", "."),
        ("%S/orbitwarp", "."),
        ("%i", "local-0"),
        ("$ORBITWARP_NODE_OPTIONS", "--slots 7"),
    ]:
        command = command.replace(text, value)
    with LoopbackCluster(tmp_path, 1) as cluster:
        cluster.stop_nodes()
        process = subprocess.Popen(command.split(), executable=PROGRAM, cwd=tmp_path)
        (node,) = cluster.get_cluster_status()["nodes"]
        assert (node["state"], node["pid"], node["slots"]) == ("up", process.pid, 7)
