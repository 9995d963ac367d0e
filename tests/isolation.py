"""A pytest plugin that isolates the workers of a parallel session from each other.

Each worker gets its own ports, and each wall_clock test its own disk. Both
need the privilege to create namespaces, which root has.
"""

import ctypes
import shutil
import subprocess

import pytest

# From <sched.h>. Python has os.unshare from version 3.12.
CLONE_NEWNS = 0x20000
CLONE_NEWNET = 0x40000000

IS_ISOLATED_KEY = pytest.StashKey[bool]()


def pytest_configure(config):
    if not hasattr(config, "workerinput"):
        return
    # In a shared network namespace, a new cluster can take the ports of a stopped one.
    if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) == 0:
        config.stash[IS_ISOLATED_KEY] = True
        subprocess.run(["mount", "--make-rslave", "/"], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@pytest.fixture(autouse=True)
def mount_private_disk(request):
    """Mounts a tmpfs on tmp_path, where no fsync waits for the writes of other processes."""
    is_bounded = request.node.get_closest_marker("wall_clock")
    if not (is_bounded and IS_ISOLATED_KEY in request.config.stash):
        yield
        return
    directory = request.getfixturevalue("tmp_path")
    failure_count = request.session.testsfailed
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "none", directory], check=True)
    yield
    if request.session.testsfailed > failure_count:
        shutil.copytree(directory, f"{directory}-failed", symlinks=True)
    subprocess.run(["umount", "--lazy", directory], check=True)
