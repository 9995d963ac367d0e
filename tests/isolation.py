"""A pytest plugin that gives each worker its own ports, and each wall_clock test its own disk.

Both need the privilege to create namespaces, which root has. Other users' workers share the ports
and the disk of the machine.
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
    """In a shared network namespace, a new cluster can take the ports of a stopped one."""
    is_worker = hasattr(config, "workerinput")
    is_isolated = is_worker and ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) == 0
    config.stash[IS_ISOLATED_KEY] = is_isolated
    if is_isolated:
        subprocess.run(["mount", "--make-rslave", "/"], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@pytest.fixture(autouse=True)
def mount_private_disk(request):
    """Mounts a tmpfs on tmp_path, where no fsync waits for the writes of other processes."""
    if not (request.config.stash[IS_ISOLATED_KEY] and request.node.get_closest_marker("wall_clock")):
        yield
        return
    directory = request.getfixturevalue("tmp_path")
    failure_count = request.session.testsfailed
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "none", directory], check=True)
    yield
    if request.session.testsfailed > failure_count:
        shutil.copytree(directory, f"{directory}-failed", symlinks=True)
    subprocess.run(["umount", "--lazy", directory], check=True)
