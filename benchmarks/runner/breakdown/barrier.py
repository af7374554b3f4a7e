"""Lets all machines begin each phase together."""

import socket
import time

from ..cases import BenchmarkError

PORT, PATIENCE_SECONDS, CALL_SECONDS = 7600, 1800, 120


class Barrier:
    """The first machine hears a byte from each of the others, and answers with one. If one quits, all do."""

    def __init__(self, first: str, me: str, others: int) -> None:
        self.is_first = first == me
        if self.is_first:
            with socket.create_server((me, PORT), backlog=others) as door:
                door.settimeout(CALL_SECONDS)
                self.lines = [door.accept()[0] for _ in range(others)]
        else:
            self.lines = [call(first, PORT)]
        for line in self.lines:
            line.settimeout(PATIENCE_SECONDS)

    def wait(self) -> None:
        for act in (self.hear, self.tell) if self.is_first else (self.tell, self.hear):
            act()

    def tell(self) -> None:
        for line in self.lines:
            line.sendall(b".")

    def hear(self) -> None:
        if not all(line.recv(1) for line in self.lines):
            raise BenchmarkError("another machine has quit")


def call(host: str, port: int) -> socket.socket:
    """Waits until the host listens."""
    deadline = time.monotonic() + CALL_SECONDS
    while True:
        try:
            return socket.create_connection((host, port), CALL_SECONDS)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)
