"""The load: recording clients of every workload, spread over several processes, and surges of pgbench."""
import itertools, multiprocessing, os, re, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor

from client import Client, url
from record import PATIENCE
from workloads import WORKLOADS, ledger

forking = multiprocessing.get_context('fork')


class Load:
    def __init__(self, options, endpoints, name, roles=None, first_number=1):
        "A role is a turn, how many clients take it, and the pause between turns."
        roles = roles or [role for workload in WORKLOADS for role in workload.roles(options.clients)
                          if role[0].__name__ not in options.without]
        clients = list(enumerate([(turn, pause) for turn, count, pause in roles for _ in range(count)], first_number))
        self.options, self.endpoints, self.stopping = options, endpoints, forking.Event()
        count = min(options.processes, len(clients))
        self.processes = [forking.Process(target=self.serve, args=(clients[number::count], f'{name}{number}'))
                          for number in range(count)]
        for process in self.processes: process.start()

    def serve(self, roles, name):
        clients = [Client(number, self.endpoints, self.options) for number, _ in roles]
        threads = [threading.Thread(target=self.work, args=(client, *role)) for client, (_, role) in zip(clients, roles)]
        # A client that dies of a mistake in the audit must not pass for one that saw nothing wrong.
        failures, report = [], threading.excepthook
        threading.excepthook = lambda failure: (failures.append(failure), report(failure))
        for thread in threads: thread.start()
        for thread in threads: thread.join()
        (self.options.dir / f'{name}.jsonl').write_text(''.join(client.lines.getvalue() for client in clients))
        os._exit(bool(failures))

    def work(self, client, turn, pause):
        while not self.stopping.is_set() and client.count < self.options.turns:
            if client.connect(): turn(client, client.connection)
            time.sleep(pause * 2 * client.random.random())

    def stop(self):
        "Whether every client ran to its end."
        self.stopping.set()
        for process in self.processes: process.join()
        return not any(process.exitcode for process in self.processes)


class Surge:
    "As many transfers as the cluster will take, with prepared statements. The styles take turns at each node."
    amounts = itertools.count(ledger.LARGEST_AMOUNT + 1)

    def __init__(self, options, endpoints, seconds):
        self.clients, self.end = options.surge_clients, time.time() + seconds
        scripts = list(ledger.write_pgbench_scripts(options.dir, options.accounts))
        pool = ThreadPoolExecutor(len(endpoints))
        self.pressing = [pool.submit(self.press, endpoint, itertools.islice(itertools.cycle(scripts), number, None))
                         for number, endpoint in enumerate(endpoints.values())]
        pool.shutdown(wait=False)

    def press(self, endpoint, scripts):
        "A client of pgbench gives up at its first failure, so each run is short. Its transfers are known by an amount of their own."
        runs = []
        while time.time() < self.end:
            script, amount, begin = next(scripts), next(self.amounts), time.time()
            done = subprocess.run(['timeout', str(PATIENCE), 'pgbench', '--no-vacuum', '--protocol=prepared', f'--client={self.clients}',
                                   '--time=3', '--random-seed=rand', f'--define=amount={amount}', f'--file={script}', url(endpoint)],
                                  text=True, capture_output=True)
            runs.append(dict(amount=amount, style=script.stem, endpoint=endpoint, begin=begin, end=time.time(), errors=done.stderr[:300],
                             acknowledged=sum(map(int, re.findall(r'actually processed: (\d+)', done.stdout)))))
            if done.returncode: time.sleep(0.2)
        return runs

    def runs(self): return [run for pressing in self.pressing for run in pressing.result()]
