"""Shared memory, in which the simulator writes large observations without a copy."""

import ctypes
import mmap
import os
import weakref
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

_SLOT_COUNT = 3
_MFD_CLOEXEC = 1


def _create_memory_file() -> int:
    # An interpreter that was built for an old glibc, as conda-forge's is, lacks os.memfd_create.
    libc = ctypes.CDLL(None, use_errno=True)
    descriptor: int = libc.memfd_create(b"orbitwarp-observations", _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), "memfd_create failed for the observations")
    return descriptor


class Slot(NamedTuple):
    offset: int
    memory: NDArray[Any]
    # True if the next observation may overwrite it.
    is_temporary: bool


class ObservationMemory:
    """A slot is used again once no array refers to it. One more slot is temporary."""

    def __init__(self, slot_bytes: int) -> None:
        self._slot_bytes = (slot_bytes // mmap.PAGESIZE + 1) * mmap.PAGESIZE
        self.descriptor = _create_memory_file()
        weakref.finalize(self, os.close, self.descriptor)
        os.ftruncate(self.descriptor, (_SLOT_COUNT + 1) * self._slot_bytes)
        self._mapping = mmap.mmap(self.descriptor, 0)
        self._used_slots: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        # After a fork, another process may hold arrays that this one has released.
        self.is_forked = False
        _instances.add(self)

    def acquire_slot(self) -> Slot:
        free_indices = set() if self.is_forked else set(range(_SLOT_COUNT)) - set(self._used_slots)
        index = min(free_indices, default=_SLOT_COUNT)
        offset = index * self._slot_bytes
        # Every view of this array keeps it alive.
        memory = np.frombuffer(self._mapping, np.uint8, self._slot_bytes, offset)
        self._used_slots[index] = memory
        return Slot(offset, memory, index == _SLOT_COUNT)


def _mark_as_forked() -> None:
    for instance in _instances:
        instance.is_forked = True


_instances: weakref.WeakSet[ObservationMemory] = weakref.WeakSet()
os.register_at_fork(before=_mark_as_forked)
