"""The load: recording clients of every workload, spread over several processes, and surges of pgbench."""
import multiprocessing, os, re, subprocess, threading, time

from client import Client
from record import PASSWORD, PATIENCE
from workloads import WORKLOADS, ledger

forking = multiprocessing.get_context('fork')


class Load:
    def __init__(self, options, endpoints, name, roles=None, first_number=1):
        "A role is a turn, how many clients take it, and the pause between turns."
        roles = roles or [role for workload in WORKLOADS for role in workload.roles(options.clients)]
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
    "As many transfers as the cluster will take, in every style at once, with prepared statements."
    def __init__(self, options, endpoints, seconds):
        scripts = [f'--file={path}' for path in ledger.write_pgbench_scripts(options.dir, options.accounts)]
        environment = dict(os.environ, PGPASSWORD=PASSWORD, PGSSLMODE='disable')
        self.runs = [subprocess.Popen(['timeout', str(seconds + PATIENCE), 'pgbench', '--no-vacuum', '--protocol=prepared',
                                       f'--client={options.surge_clients}', f'--time={seconds}', *scripts,
                                       f'postgres://tidepool@{endpoint}/tidepool'],
                                      env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
                     for endpoint in endpoints.values()]

    def acknowledged(self):
        counts = (re.search(r'actually processed: (\d+)', run.communicate()[0]) for run in self.runs)
        return sum(int(count[1]) for count in counts if count)
