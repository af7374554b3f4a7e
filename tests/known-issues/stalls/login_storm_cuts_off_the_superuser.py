"""In a storm of logins at a busy node, logins that wait for their turn are cut off without a word, a superuser's
too.

What a user sees: a busy node has all the connections that it takes from ordinary roles, and 2,000 more of the
application's keep
trying, as after another node's death. The three places for superusers are free. But the operator's logins end in
"server closed the connection unexpectedly", time after time.

Promise: N1 (the last three are for superusers; 60 s to log in), N2 (a login storm refuses no one, and delays by 8 s
at most).

Cause (read; the control has a storm that fits the lobby): `Door::let_in` in crates/app/server/src/node/door.rs
holds each login
for up to 8 s, and meanwhile it counts as a stranger. `Lobby::enter` in crates/sql/pgwire/src/lobby.rs has 1,024
spare places,
and drops the oldest stranger for each newcomer. It takes that one for a slow client, but it is the node that keeps
it waiting.

Should: each login of the superuser succeeds, within 8 s or so.
"""

import asyncio
import base64
import functools
import hashlib
import hmac
import multiprocessing
import os
import resource
import selectors
import struct
import time

from harness import PASSWORD, PORT, Cluster, expect, main
from pgwire import Lost, msg, z

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
hashlib.pbkdf2_hmac = functools.cache(hashlib.pbkdf2_hmac)
LIMIT, WORK = 100, "insert into log select count(*) from generate_series(1, 1000)"
os.environ["TIDEPOOL_MAX_CONNECTIONS"] = str(LIMIT)


def keep_working(connections):
    selector = selectors.DefaultSelector()
    for c in connections:
        selector.register(c.s, selectors.EVENT_READ, c)
        c.start(WORK)
    while True:
        for key, _ in selector.select():
            key.data.collect()
            key.data.start(WORK)


async def log_in(reader, writer):
    async def read():
        head = await reader.readexactly(5)
        return (await reader.readexactly(struct.unpack("!i", head[1:])[0] - 4))[4:]

    body = struct.pack("!i", 196608) + z("user") + z("app") + z("database") + z("tidepool") + b"\0"
    writer.write(struct.pack("!i", len(body) + 4) + body)
    await read()
    bare = "n=,r=" + os.urandom(9).hex()
    writer.write(msg(b"p", z("SCRAM-SHA-256") + struct.pack("!i", len(bare) + 3) + f"n,,{bare}".encode()))
    first = (await read()).decode()
    parts = dict(it.split("=", 1) for it in first.split(","))
    key = hmac.digest(
        hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), base64.b64decode(parts["s"]), int(parts["i"])),
        b"Client Key",
        "sha256",
    )
    last = "c=biws,r=" + parts["r"]
    signature = hmac.digest(hashlib.sha256(key).digest(), f"{bare},{first},{last}".encode(), "sha256")
    writer.write(
        msg(b"p", f"{last},p=".encode() + base64.b64encode(bytes(x ^ y for x, y in zip(key, signature, strict=False))))
    )
    await reader.read()


def keep_trying(clients):
    """Each waits for the node's answer, and tries again half a second after a refusal."""

    async def one():
        while True:
            reader, writer = await asyncio.open_connection("127.0.0.1", PORT)
            try:
                await log_in(reader, writer)
            except (OSError, EOFError, ValueError, KeyError):
                pass
            writer.close()
            await asyncio.sleep(0.5)

    async def everyone():
        await asyncio.gather(*(one() for _ in range(clients)))

    asyncio.run(everyone())


def attempt(clients):
    with Cluster(nodes=1, flags=["--threads", 1]) as cluster:
        owner = cluster.connect()
        owner.ok(f"create role app login password '{PASSWORD}'; create table log (n bigint); grant all on log to app")
        owner.close()
        time.sleep(0.5)
        pool = [cluster.connect(user="app") for _ in range(LIMIT - 3)]
        fork = multiprocessing.get_context("fork").Process
        others = [
            fork(target=keep_working, args=(pool,), daemon=True),
            fork(target=keep_trying, args=(clients,), daemon=True),
        ]
        for it in others:
            it.start()
            time.sleep(3)
        failures = []
        for _ in range(6):
            try:
                cluster.connect(timeout=12).close()
            except Lost as error:
                failures.append(str(error))
        for it in others:
            it.kill()
        expect(not failures, f"{len(failures)} of 6 logins of the superuser failed: {set(failures)}")


def storm():
    attempt(2000)


def control():
    attempt(500)


main(storm, control)
