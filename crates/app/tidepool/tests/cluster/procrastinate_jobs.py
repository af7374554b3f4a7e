"""Installs Procrastinate's schema, and works off 200 jobs with a worker on each of PGPORTS."""

import asyncio
import contextlib
import os

import procrastinate

JOBS = 200


def app_on(port):
    connector = procrastinate.PsycopgConnector(kwargs={"port": port})
    app = procrastinate.App(connector=connector)

    @app.task(name="pay", pass_context=True, retry=2)
    async def pay(context, number):
        if number % 20 == 0 and context.job.attempts == 0:
            raise RuntimeError("a first attempt that fails")
        await connector.execute_query_async("INSERT INTO done VALUES (%(job)s)", job=number)

    return app


async def main():
    apps = [app_on(port) for port in os.environ["PGPORTS"].split()]
    async with contextlib.AsyncExitStack() as stack:
        for app in apps:
            await stack.enter_async_context(app.open_async())
        await apps[0].schema_manager.apply_schema_async()
        workers = [
            asyncio.create_task(app.run_worker_async(concurrency=2, install_signal_handlers=False))
            for app in apps
        ]
        for number in range(JOBS):
            await apps[0].tasks["pay"].configure(lock=f"account {number % 7}").defer_async(number=number)
        while len(await apps[1].job_manager.list_jobs_async(status="succeeded")) < JOBS:
            await asyncio.sleep(0.2)
        for worker in workers:
            worker.cancel()
        await asyncio.gather(*workers, return_exceptions=True)


asyncio.run(asyncio.wait_for(main(), 90))
