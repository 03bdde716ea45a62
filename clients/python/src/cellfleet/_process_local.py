import os
from collections.abc import Callable
from typing import Generic, TypeVar

Value = TypeVar("Value")


class ProcessLocal(Generic[Value]):
    """A value that each process creates for itself, because a forked child shares its parent's sockets. Thread-safe.

    It compares process ids, because a fork from C code, as in uWSGI, may skip the hooks of `os.register_at_fork`.
    """

    def __init__(self, create_value: Callable[[], Value]) -> None:
        self._create_value = create_value
        # An inherited value stays referenced, because its finalizer could wait for a lock that was held at the fork.
        self._entries = [(os.getpid(), create_value())]

    def get_value(self) -> Value:
        if self._entries[-1][0] != os.getpid():
            self._entries.append((os.getpid(), self._create_value()))
        return self._entries[-1][1]
