"""Clients that log in again and again, with TLS. Unlike libpq they derive their key once, so the node is the limit."""

import asyncio
import multiprocessing
import resource
import ssl
from concurrent.futures import ProcessPoolExecutor

from .trial import Trial
from .wire import log_in


def count_logins(endpoint: tuple[str, int], login: dict[str, str], clients: int, seconds: int) -> int:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    logins = 0

    async def keep_coming() -> None:
        nonlocal logins
        while True:
            (await log_in(endpoint, login, tls)).close()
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
