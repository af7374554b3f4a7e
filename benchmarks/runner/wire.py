"""PostgreSQL's protocol, for clients that must choose each message themselves."""

import asyncio
import base64
import functools
import hashlib
import hmac
import os
import ssl
import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from .cases import BenchmarkError

TLS_REQUEST = struct.pack("!ii", 8, 1234 << 16 | 5679)
IS_TRUSTED = bytes(4)
derive_key = functools.cache(hashlib.pbkdf2_hmac)


def message(kind: bytes, body: bytes = b"") -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


SYNC, DESCRIBE, EXECUTE = message(b"S"), message(b"D", b"P\0"), message(b"E", bytes(5))


def query(text: str) -> bytes:
    return message(b"Q", f"{text}\0".encode())


def parse(name: str, text: str) -> bytes:
    return message(b"P", f"{name}\0{text}\0\0\0".encode())


def bind(name: str, arguments: Sequence[object]) -> bytes:
    values = b"".join(struct.pack("!i", len(it)) + it for it in (str(argument).encode() for argument in arguments))
    return message(b"B", f"\0{name}\0\0\0".encode() + struct.pack("!h", len(arguments)) + values + b"\0\0")


@dataclass
class Answer:
    rows: list[list[str]] = field(default_factory=list)
    state: str = ""
    """The SQLSTATE of the first error."""
    complaint: str = ""
    is_in_transaction: bool = False


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    def close(self) -> None:
        self.writer.transport.abort()

    async def receive(self) -> tuple[bytes, bytes]:
        kind, length = struct.unpack("!ci", await self.reader.readexactly(5))
        return kind, await self.reader.readexactly(length - 4)

    async def ask(self, request: bytes, syncs: int = 1) -> Answer:
        self.writer.write(request)
        answer = Answer()
        while syncs:
            kind, body = await self.receive()
            if kind == b"D":
                answer.rows.append(read_row(body))
            elif kind == b"E" and not answer.state:
                fields = {it[:1]: it[1:] for it in body.decode().split("\0")}
                answer.state, answer.complaint = fields["C"], fields["M"]
            elif kind == b"Z":
                answer.is_in_transaction, syncs = body != b"I", syncs - 1
        return answer

    async def rows(self, text: str) -> list[list[str]]:
        answer = await self.ask(query(text))
        if answer.state:
            raise BenchmarkError(f"{answer.state} {answer.complaint}")
        return answer.rows


def read_row(body: bytes) -> list[str]:
    """A null is empty."""
    values, at = [], 2
    while at < len(body):
        length = max(0, int.from_bytes(body[at : at + 4], signed=True))
        values.append(body[at + 4 : at + 4 + length].decode())
        at += 4 + length
    return values


async def log_in(endpoint: tuple[str, int], login: Mapping[str, str], tls: ssl.SSLContext | None = None) -> Connection:
    """Unlike libpq it derives a password's key only once."""
    connection = Connection(*await asyncio.open_connection(*endpoint))
    writer = connection.writer

    async def receive() -> tuple[bytes, bytes]:
        kind, body = await connection.receive()
        if kind == b"E":
            raise BenchmarkError(f"a login was refused: {body!r}")
        return kind, body

    if tls:
        writer.write(TLS_REQUEST)
        await connection.reader.readexactly(1)
        await writer.start_tls(tls)
    parameters = f"user\0{login['PGUSER']}\0database\0{login['PGDATABASE']}\0\0"
    writer.write(message(b"", struct.pack("!i", 3 << 16) + parameters.encode()))
    if (await receive())[1] != IS_TRUSTED:
        greeting = f"n=,r={os.urandom(9).hex()}"
        first = f"n,,{greeting}".encode()
        writer.write(message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(first)) + first))
        challenge = (await receive())[1][4:].decode()
        fields = dict(it.split("=", 1) for it in challenge.split(","))
        salted = derive_key("sha256", login["PGPASSWORD"].encode(), base64.b64decode(fields["s"]), int(fields["i"]))
        key, answer = hmac.digest(salted, b"Client Key", "sha256"), f"c=biws,r={fields['r']}"
        signature = hmac.digest(hashlib.sha256(key).digest(), f"{greeting},{challenge},{answer}".encode(), "sha256")
        proof = bytes(left ^ right for left, right in zip(key, signature, strict=True))
        writer.write(message(b"p", f"{answer},p=".encode() + base64.b64encode(proof)))
    while (await receive())[0] != b"Z":
        pass
    return connection
