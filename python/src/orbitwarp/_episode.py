"""The process that simulates one episode. src/parallel/policy/policy_socket.h has the messages."""

import contextlib
import json
import os
import socket
import subprocess
import tempfile
import weakref
from collections.abc import Iterator, Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from orbitwarp._program import PathLike, create_exit_error, start_program

Arrays: TypeAlias = dict[str, NDArray[Any]]


def _stop_process(process: subprocess.Popen[bytes], owner_pid: int) -> None:
    # A forked copy of the environment must not end the episode of the original.
    if os.getpid() == owner_pid:
        process.terminate()
        process.wait()


class Episode:
    """The process ends with this object, and also if the interpreter is killed."""

    def __init__(self, arguments: Sequence[PathLike]) -> None:
        resources = contextlib.ExitStack()
        self.close = weakref.finalize(self, resources.close)
        self._socket, program_socket = socket.socketpair()
        # socket.setdefaulttimeout() makes new sockets non-blocking.
        self._socket.setblocking(True)
        program_socket.setblocking(True)
        resources.enter_context(self._socket)
        self._reader = resources.enter_context(self._socket.makefile("rb"))
        self._error_file = resources.enter_context(tempfile.TemporaryFile())
        with program_socket:
            # In its own session, the process survives a Ctrl-C that the interpreter handles.
            self._process = start_program(
                arguments, stdin=program_socket, stderr=self._error_file, start_new_session=True
            )
        resources.callback(_stop_process, self._process, os.getpid())

    def send_descriptor(self, descriptor: int, value: int) -> None:
        with self._translate_disconnection():
            socket.send_fds(self._socket, [np.uint64(value).tobytes()], [descriptor])

    def send_array(self, values: NDArray[Any]) -> None:
        with self._translate_disconnection():
            self._socket.sendall(values.tobytes(), socket.MSG_NOSIGNAL)

    def receive_message(
        self, shared_memory: NDArray[Any] = np.empty(0, np.uint8)
    ) -> tuple[dict[str, Any], Arrays]:
        """Returns the scalar values and the one-dimensional arrays of the next message."""
        with self._translate_disconnection():
            line = self._reader.readline()
            if not line.endswith(b"\n"):
                raise EOFError
            header = json.loads(line)
            arrays = {name: np.empty(size, dtype) for name, dtype, size in header.get("arrays", [])}
            for array in arrays.values():
                if self._reader.readinto(array.data) != array.nbytes:
                    raise EOFError
        for name, dtype, size in header.get("shared_arrays", []):
            content, shared_memory = np.split(shared_memory, [size * np.dtype(dtype).itemsize])
            arrays[name] = content.view(dtype)
        return header.get("values", {}), arrays

    def wait_until_saved(self) -> str:
        """Returns the suffix that the program appended to the name of the output directory."""
        suffix: str = self.receive_message()[0]["suffix"]
        if self._process.wait() != 0:
            raise self._create_error()
        return suffix

    @contextlib.contextmanager
    def _translate_disconnection(self) -> Iterator[None]:
        try:
            yield
        except (EOFError, ConnectionError):
            raise self._create_error() from None

    def _create_error(self) -> Exception:
        status = self._process.wait()
        self._error_file.seek(0)
        message = self._error_file.read().decode(errors="replace")
        return create_exit_error("episode", status, message)
