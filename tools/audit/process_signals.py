"""Signals processes whose ids come from a status or a list, and so may have been reused."""

import contextlib
import os
import signal
import uuid
from collections.abc import Iterable
from pathlib import Path

# Every process that is started after this import inherits the variable, even a detached one.
OWNER_VARIABLE = "PROCESS_SIGNALS_OWNER"
os.environ[OWNER_VARIABLE] = uuid.uuid4().hex


def is_own_process(pid: int) -> bool:
    """Whether this program started `pid`, directly or not."""
    environment = Path(f"/proc/{pid}/environ").read_bytes()
    if not environment:
        # A node starts etcd without an environment.
        parent_pid = int(Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[1])
        environment = Path(f"/proc/{parent_pid}/environ").read_bytes()
    return f"{OWNER_VARIABLE}={os.environ[OWNER_VARIABLE]}".encode() in environment.split(b"\0")


def send_signal(pids: Iterable[int], signal_number: int, argument: str | None = None) -> list[int]:
    """Signals those of `pids` that this program started, and returns them.

    If `argument` is given, the command line must have that word: "node" for a daemon, "machine" for
    a machine process or a worker, and "etcd".
    """
    signalled_pids = []
    for pid in pids:
        with contextlib.suppress(ProcessLookupError, FileNotFoundError, PermissionError):
            # The descriptor stays with this process, even if its id is reused after the check.
            descriptor = os.pidfd_open(pid)
            try:
                words = os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes()).split("\0")
                if is_own_process(pid) and argument in (None, Path(words[0]).name, *words[1:2]):
                    signal.pidfd_send_signal(descriptor, signal_number)
                    signalled_pids.append(pid)
            finally:
                os.close(descriptor)
    return signalled_pids


def deliver_signal(pids: list[int], signal_number: int, argument: str | None = None) -> None:
    """As send_signal, but raises ProcessLookupError unless each of `pids` is signalled."""
    signalled_pids = send_signal(pids, signal_number, argument)
    if not pids or signalled_pids != pids:
        raise ProcessLookupError(f"signal {signal_number} reached {signalled_pids} of pids {pids}")
