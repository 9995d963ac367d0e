"""send_signal skips a process whose owner or command is not the expected one."""

import os
import signal
import subprocess

import pytest
from process_signals import deliver_signal, send_signal


def test_process_with_another_owner_or_command_is_not_signalled():
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with (
        subprocess.Popen(["cat"], **options) as own,
        subprocess.Popen(["cat"], env={"PATH": os.environ["PATH"]}, **options) as foreign,
    ):
        for process in (own, foreign):
            process.stdin.write(b"x")
            assert process.stdout.read(1) == b"x"
        assert send_signal([own.pid], signal.SIGKILL, "node") == []
        for pids in ([], [own.pid, foreign.pid]):
            with pytest.raises(ProcessLookupError):
                deliver_signal(pids, signal.SIGCONT)
        assert send_signal([own.pid, foreign.pid], signal.SIGKILL, "cat") == [own.pid]
    assert (own.returncode, foreign.returncode) == (-signal.SIGKILL, 0)
