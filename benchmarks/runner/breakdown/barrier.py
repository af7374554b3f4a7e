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

    def wait(self, has_failed: bool = False) -> bool:
        """Says whether any machine has failed."""
        if self.is_first:
            self.tell(has_failed := self.hear() or has_failed)
            return has_failed
        self.tell(has_failed)
        return self.hear()

    def tell(self, has_failed: bool) -> None:
        for line in self.lines:
            line.sendall(b"!" if has_failed else b".")

    def hear(self) -> bool:
        heard = [line.recv(1) for line in self.lines]
        if not all(heard):
            raise BenchmarkError("another machine has quit")
        return b"!" in heard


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
