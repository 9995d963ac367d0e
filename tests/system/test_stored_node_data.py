"""Node data of format version 2 from release 0.3.0, and of version 3 from release 0.4.0."""

import shutil

import pytest
from inspection import read_json
from loopback_cluster import LoopbackCluster
from test_stored_formats import SAMPLES, fetch_verified_summary, get_run_ids_by_name


@pytest.mark.parametrize("sample_name", ["cluster-v3.tar.xz", "cluster-v4.tar.xz"])
def test_etcd_and_the_history_hold_every_run(tmp_path, sample_name):
    shutil.unpack_archive(SAMPLES / sample_name, tmp_path / "cluster")
    for marker in tmp_path.glob("cluster/*/markers/*"):
        marker.unlink()
    with LoopbackCluster(tmp_path / "cluster", 3) as cluster:
        digests = {
            name: fetch_verified_summary(cluster, run_id, tmp_path / name)["digest"]
            for name, run_id in get_run_ids_by_name(cluster).items()
        }
    assert digests == {"archived": "fbcf65a1197fc38a", "finished": "fbcf65a1197fc38a"}
    # Release 0.4.0 accepts version 3, and would remove the objects that only segment lists name.
    paths = tmp_path.glob("cluster/*/node.json")
    assert [read_json(path)["format_version"] for path in paths] == [4, 4, 4]
