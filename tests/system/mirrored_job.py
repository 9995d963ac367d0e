"""Runs the machine processes of one job with mirrors, without the nodes of a cluster.

No generation follows a failure here, so a job that finishes has survived its faults.
"""

import json
import os
import signal
import socket
import subprocess
import threading
from contextlib import ExitStack, suppress

from inspection import read_json
from program import FAILPOINT_PROGRAM, run_orbitwarp, wait_until, write_failpoints

CONTROL_DESCRIPTOR = 3
LISTENER_DESCRIPTOR = 4
WORKERS_STARTED, HEARTBEAT, SEGMENT_WRITTEN, MACHINE_FAILED = range(4)
PEER_LOST = 1
SEGMENT_KEYS = ["end_ns", "digest", "transfer_balance", "packet_events"]
# Twins must agree even if their processors differ.
OLD_PROCESSOR = {
    "ORBITWARP_INSTRUCTION_SET": "sse2",
    "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX512F,-AVX2,-FMA,-FMA4",
}
DEFAULT_OPTIONS = {"sync": 0, "partition": 0, "halo_ms": 0, "checkpoint_interval_s": 1}
DEFAULT_OPTIONS |= {"may_replicate": False, "may_idle_owners": False}


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def create_listener():
    return socket.create_server(("127.0.0.1", 0))


class Proxy:
    """Forwards one TCP connection to `port`. Each direction can be cut, and then stalls."""

    def __init__(self, port):
        self.listener = create_listener()
        self.port = self.listener.getsockname()[1]
        self.is_open = [threading.Event(), threading.Event()]
        for event in self.is_open:
            event.set()
        start_thread(self.accept_client, port)

    def accept_client(self, port):
        with suppress(OSError), self.listener:
            ends = [self.listener.accept()[0], socket.create_connection(("127.0.0.1", port))]
            for direction, end in enumerate(ends):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                start_thread(self.forward_bytes, end, ends[1 - direction], self.is_open[direction])

    @staticmethod
    def forward_bytes(source, target, is_open):
        with suppress(OSError):
            while (data := source.recv(1 << 16)) and is_open.wait():
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


class Copy:
    """One machine process. Each of its segments is acknowledged at once."""

    def __init__(self, job, listener, failpoint_directory, program):
        self.worker_pids = []
        self.segments = []
        self.heartbeat = {"simulated_ns": 0, "lost_copies": [], "unresponsive_machines": []}
        self.failure = None
        self.is_killed = False
        environment = os.environ | {"ORBITWARP_FAILPOINTS": str(failpoint_directory)}
        if job["copy_index"] == 1:
            environment |= OLD_PROCESSOR
        self.control, child_control = socket.socketpair()
        # The shell moves the descriptors, since no code may run between fork and exec here.
        redirections = f"{CONTROL_DESCRIPTOR}<&0 {LISTENER_DESCRIPTOR}<&1 </dev/null >&2"
        with child_control, listener:
            self.process = subprocess.Popen(
                ["bash", "-c", f'exec "$0" machine {redirections}', program],
                stdin=child_control,
                stdout=listener,
                env=environment,
                start_new_session=True,
            )
        self.control.sendall(json.dumps(job).encode() + b"\n")
        start_thread(self.read_reports)

    def read_reports(self):
        with suppress(OSError, json.JSONDecodeError), self.control:
            for report in map(json.loads, self.control.makefile()):
                if report["type"] == WORKERS_STARTED:
                    self.worker_pids = report["worker_pids"]
                elif report["type"] == HEARTBEAT:
                    self.heartbeat = report
                elif report["type"] == SEGMENT_WRITTEN:
                    self.segments.append(report)
                    self.control.sendall(b"%d\n" % report["end_ns"])
                elif report["type"] == MACHINE_FAILED:
                    self.failure = report
        if not self.is_killed:
            self.failure = self.failure or {"kind": None, "message": "the process has exited"}

    def get_written_ns(self):
        return self.segments[-1]["end_ns"] if self.segments else 0

    def pause(self):
        os.killpg(self.process.pid, signal.SIGSTOP)

    def resume(self):
        os.killpg(self.process.pid, signal.SIGCONT)

    def kill(self):
        if not self.is_killed:
            self.is_killed = True
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()


class MirroredJob(ExitStack):
    """Executes the scenario of the finished run in `reference`, and compares with that run.

    `copy_counts` and `process_counts` are by machine. `copies` is by (machine, copy index). Each
    pair of copies in `proxied_pairs` is connected through `proxies[pair]`.
    """

    def __init__(self, reference, copy_counts, process_counts, failpoints=(), proxied_pairs=()):
        super().__init__()
        self.reference = reference
        self.manifest = read_json(reference / "manifest.json")
        self.directory = reference.parent / "mirrored"
        self.failpoint_directory = self.directory / "failpoints"
        self.failpoint_directory.mkdir(parents=True)
        write_failpoints(self.failpoint_directory, [*failpoints, "vary_mirror_buckets"])
        run_orbitwarp("cluster", "init", "--hosts=a,b,c", "--output", self.directory / "cluster")
        self.process_counts = process_counts
        self.listeners = {
            (machine, index): create_listener()
            for machine, count in enumerate(copy_counts)
            for index in range(count)
        }
        self.ports = {key: listener.getsockname()[1] for key, listener in self.listeners.items()}
        self.proxies = {pair: Proxy(self.ports[min(pair)]) for pair in proxied_pairs}
        self.copies = {}

    def describe_machines(self, viewer, core_count):
        ports = self.ports | {
            min(pair): proxy.port for pair, proxy in self.proxies.items() if max(pair) == viewer
        }
        addresses = {
            key: {"name": "machine{}.{}".format(*key), "host": "127.0.0.1", "port": port}
            for key, port in ports.items()
        }
        return [
            addresses[machine, 0]
            | {"process_count": count, "core_count": core_count}
            | {"mirror": addresses.get((machine, 1))}
            for machine, count in enumerate(self.process_counts)
        ]

    def start_copies(self, options, core_count=4, absent_copies=(), program=FAILPOINT_PROGRAM):
        """`options` has fields of ExecutionOptions. An absent copy refuses its connections."""
        paths = {
            "input_directory": self.reference / "input",
            "object_directory": self.directory,
            "credentials_directory": self.directory / "cluster/credentials",
            "action_file": "",
        }
        job = {key: list(os.fsencode(path)) for key, path in paths.items()}
        job |= {"generation": "test", "options": DEFAULT_OPTIONS | options, "cuts_epochs": True}
        job["end_epoch"] = self.manifest["segments"][-1]["end_epoch"]
        for key, listener in self.listeners.items():
            if key in absent_copies:
                listener.close()
                continue
            job |= {"machine_index": key[0], "copy_index": key[1]}
            job["machines"] = self.describe_machines(key, core_count)
            self.copies[key] = Copy(job, listener, self.failpoint_directory, program)
            self.callback(self.copies[key].kill)

    def wait_for_copies(self, keys, is_ready, timeout_s=120):
        """Waits until `is_ready(copy)` for each of `keys`, none of which may fail."""

        def are_all_ready():
            failures = {key: copy.failure for key, copy in self.copies.items() if copy.failure}
            assert not failures.keys() & keys, failures
            assert all(failure["kind"] == PEER_LOST for failure in failures.values()), failures
            return all(is_ready(self.copies[key]) for key in keys)

        wait_until(are_all_ready, timeout_s)

    def wait_for_end(self, keys, timeout_s=120):
        end_ns = self.manifest["duration_ns"]
        self.wait_for_copies(keys, lambda copy: copy.get_written_ns() == end_ns, timeout_s)

    def check_segments(self):
        """Checks what all copies have written so far. One of each machine must have finished."""
        shares = {}
        for (machine, _), copy in self.copies.items():
            for index, segment in enumerate(list(copy.segments)):
                share = {key: segment[key] for key in SEGMENT_KEYS}
                assert shares.setdefault(index, {}).setdefault(machine, share) == share
        digest = 0
        for segment in shares.values():
            assert len(segment) == len(self.process_counts)
            assert len({share["end_ns"] for share in segment.values()}) == 1
            assert sum(share["transfer_balance"] for share in segment.values()) % 2**64 == 0
            digest += sum(share["digest"] for share in segment.values())
        expected_digest = sum(segment["digest"] for segment in self.manifest["segments"])
        assert digest % 2**64 == expected_digest % 2**64
