"""A loopback cluster whose nodes each have a small tmpfs, in a private mount namespace."""

import errno
import os
import shutil
import subprocess
from pathlib import Path

from loopback_cluster import LoopbackCluster, list_matching_paths
from program import PROGRAM, run_orbitwarp


class SmallDiskCluster(LoopbackCluster):
    def __init__(self, directory, disk_sizes_mib, node_command=(PROGRAM,), inode_count=1_000_000):
        super().__init__(directory, len(disk_sizes_mib))
        self.disk_sizes_mib = disk_sizes_mib
        self.node_command = node_command
        self.inode_count = inode_count

    def __enter__(self):
        # The namespace lasts until this process reads the end of its input.
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", "echo; exec cat"]
        self.namespace = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.namespace.stdout.readline()
        for index, size_mib in enumerate(self.disk_sizes_mib):
            path = self.directory / f"local-{index}"
            path.mkdir(parents=True)
            options = f"size={size_mib}m,nr_inodes={self.inode_count}"
            self.run_in_namespace("mount", "-t", "tmpfs", "-o", options, "none", path)
        return super().__enter__()

    def __exit__(self, *exception):
        super().__exit__(*exception)
        self.namespace.communicate()

    def run_in_namespace(self, *command):
        options = ["--target", self.namespace.pid, "--user", "--mount", "--preserve-credentials"]
        run_orbitwarp(*options, *command, program="nsenter")

    def start_nodes(self):
        arguments = ["--local", self.node_count, "--data", self.directory, "--slots=2"]
        self.run_in_namespace(*self.node_command, "cluster", "up", *arguments)

    def stop_nodes(self):
        self.run_in_namespace(PROGRAM, "cluster", "down", "--data", self.directory)

    def get_disk(self, node_index):
        return Path(f"/proc/{self.namespace.pid}/root{self.directory}/local-{node_index}")

    def get_free_bytes(self, node_index):
        return shutil.disk_usage(self.get_disk(node_index)).free

    def resize_disk(self, node_index, size_bytes):
        path = self.directory / f"local-{node_index}"
        self.run_in_namespace("mount", "-o", f"remount,size={size_bytes}", "none", path)

    def fill_disk(self, node_index, free_bytes=0):
        """Acts as another program that leaves at most `free_bytes`."""
        with (self.get_disk(node_index) / "filler").open("ab") as file:
            while (size_bytes := self.get_free_bytes(node_index) - free_bytes) > 0:
                try:
                    # A failed allocation is undone, so a large one could repeat without end.
                    offset = file.seek(0, os.SEEK_END)
                    os.posix_fallocate(file.fileno(), offset, min(size_bytes, 1 << 20))
                    if size_bytes <= 1 << 20:
                        return
                except OSError as error:
                    # The node may have just written.
                    assert error.errno == errno.ENOSPC

    def list_copies(self, run_id, object_name="*"):
        disks = map(self.get_disk, range(self.node_count))
        pattern = f"runs/{run_id}/objects/{object_name}"
        return [path for disk in disks for path in list_matching_paths(disk, pattern)]
