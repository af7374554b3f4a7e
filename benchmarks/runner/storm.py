"""Clients that log in again and again, with TLS. Unlike libpq they derive their key once, so the node is the limit."""

import asyncio
import base64
import functools
import hashlib
import hmac
import multiprocessing
import os
import resource
import ssl
import struct
from concurrent.futures import ProcessPoolExecutor

from .cases import BenchmarkError
from .trial import Trial

TLS_REQUEST = struct.pack("!ii", 8, 1234 << 16 | 5679)
derive_key = functools.cache(hashlib.pbkdf2_hmac)


def framed(body: bytes) -> bytes:
    return struct.pack("!i", len(body) + 4) + body


async def log_in(endpoint: tuple[str, int], login: dict[str, str], tls: ssl.SSLContext) -> None:
    reader, writer = await asyncio.open_connection(*endpoint)

    async def receive() -> tuple[bytes, bytes]:
        kind, length = struct.unpack("!ci", await reader.readexactly(5))
        body = await reader.readexactly(length - 4)
        if kind == b"E":
            raise BenchmarkError(f"a login was refused: {body!r}")
        return kind, body

    writer.write(TLS_REQUEST)
    await reader.readexactly(1)
    await writer.start_tls(tls)
    parameters = f"user\0{login['PGUSER']}\0database\0{login['PGDATABASE']}\0\0"
    writer.write(framed(struct.pack("!i", 3 << 16) + parameters.encode()))
    await receive()
    greeting = f"n=,r={os.urandom(9).hex()}"
    writer.write(b"p" + framed(b"SCRAM-SHA-256\0" + struct.pack("!i", len(greeting) + 3) + f"n,,{greeting}".encode()))
    challenge = (await receive())[1][4:].decode()
    fields = dict(field.split("=", 1) for field in challenge.split(","))
    salted = derive_key("sha256", login["PGPASSWORD"].encode(), base64.b64decode(fields["s"]), int(fields["i"]))
    key, answer = hmac.digest(salted, b"Client Key", "sha256"), f"c=biws,r={fields['r']}"
    signature = hmac.digest(hashlib.sha256(key).digest(), f"{greeting},{challenge},{answer}".encode(), "sha256")
    proof = bytes(left ^ right for left, right in zip(key, signature, strict=True))
    writer.write(b"p" + framed(f"{answer},p=".encode() + base64.b64encode(proof)))
    while (await receive())[0] != b"Z":
        pass
    writer.transport.abort()


def count_logins(endpoint: tuple[str, int], login: dict[str, str], clients: int, seconds: int) -> int:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    logins = 0

    async def keep_coming() -> None:
        nonlocal logins
        while True:
            await log_in(endpoint, login, tls)
            logins += 1

    async def all_of_them() -> None:
        crowd = [asyncio.create_task(keep_coming()) for _ in range(clients)]
        for failed in (await asyncio.wait(crowd, timeout=seconds, return_when=asyncio.FIRST_EXCEPTION))[0]:
            failed.result()

    asyncio.run(all_of_them())
    return logins


def storm(trial: Trial, clients: int, seconds: int) -> str:
    """All come to the first node, from a process of their own."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        logins = pool.submit(count_logins, trial.server.endpoints[0], trial.environment(), clients, seconds).result()
    return f"{logins / seconds:.0f} logins a second"
