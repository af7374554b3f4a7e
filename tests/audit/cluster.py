"""A cluster in three zones. Every node and store is a process on a host of its own, started by its documented command line."""
import http.client, os, signal, subprocess, time

from machines import Disk
from record import PASSWORD, PATIENCE


class Breakdown(Exception):
    "The cluster did not do what the audit needs in order to go on."


def wait_until(condition, what, seconds=PATIENCE):
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline: raise Breakdown(f'waited {seconds} s for {what}')
        time.sleep(0.1)


class Cluster:
    def __init__(self, options, network, name, nodes, node_flags=(), real_disks=False):
        self.options, self.network, self.name, self.node_flags = options, network, name, node_flags
        self.nodes = [f'{name}-node{number}' for number in range(nodes)]
        self.stores = [f'{name}-store{number}' for number in range(3)]
        self.members = self.stores + self.nodes
        self.commands, self.running, self.disks = {}, {}, {}
        self.data = options.dir / 'memory' / name
        self.data.mkdir()
        for member in self.members: network.add_host(member)
        for store in self.stores:
            if real_disks: self.disks[store] = Disk(self.data / f'{store}.image', self.data / store)
            self.commands[store] = ['store', '--dir', self.data / store / 'data', *self.listen(store, 7400)]
        for number, node in enumerate(self.nodes, 1):
            flags = [str(flag).format(number=number) for flag in node_flags]
            self.commands[node] = ['node', '--name', node, '--sql', self.endpoint(node), *self.listen(node, 7300), *flags]
        self.start_missing()
        self.tool('init')
        self.wait_until_ready()

    def listen(self, member, port):
        address = self.network.addresses[member]
        return ['--listen', f'{address}:{port}', '--http', f'{address}:7380']

    def endpoint(self, node): return f'{self.network.addresses[node]}:5432'
    def endpoints(self): return {node: self.endpoint(node) for node in self.nodes}
    def zone(self, number): return [self.stores[number], *self.nodes[number::3]]
    def log(self, name): return self.options.dir / f'{name}.log'

    def environment(self):
        stores = ','.join(f'{self.network.addresses[store]}:7400' for store in self.stores)
        return dict(PATH=os.environ['PATH'], TIDEPOOL_STORES=stores, TIDEPOOL_PASSWORD=PASSWORD,
                    TIDEPOOL_SECRET_FILE=str(self.options.dir / 'secret'))

    def tool(self, *arguments):
        try:
            done = subprocess.run([self.options.program, *map(str, arguments)], env=self.environment(), text=True,
                                  capture_output=True, timeout=self.options.tool_seconds)
        except subprocess.TimeoutExpired: raise Breakdown(f'`{arguments[0]}` on {self.name} did not end') from None
        if done.returncode: raise Breakdown(f'`{arguments[0]}` on {self.name} failed: {done.stdout[-1000:]}{done.stderr[-500:]}')
        return done.stdout

    def add_service(self, name, *command):
        "A backup or a standby's follower, which is restarted like a member."
        self.network.add_host(name)
        self.commands[name] = list(command)
        self.start_missing()

    def start_missing(self):
        for name, command in self.commands.items():
            if name in self.running: continue
            with open(self.log(name), 'a') as log:
                argv = [*self.network.entering(name), self.options.program, *map(str, command)]
                self.running[name] = subprocess.Popen(argv, env=self.environment(), stdout=log, stderr=log, start_new_session=True)

    def signal(self, names, number):
        for name in names:
            if name in self.running: self.running[name].send_signal(number)

    def kill(self, names):
        self.signal(names, signal.SIGKILL)
        for name in names:
            if name in self.running: self.running.pop(name).wait()

    def stop(self): self.kill(list(self.running))

    def ended_by_themselves(self):
        ended = [name for name, process in self.running.items() if process.poll() is not None]
        return [(name, self.running.pop(name).returncode) for name in ended]

    def get(self, member, path):
        "The body of a successful answer."
        connection = http.client.HTTPConnection(self.network.addresses[member], 7380, timeout=2)
        try:
            connection.request('GET', path)
            answer = connection.getresponse()
            return answer.read().decode() if answer.status == 200 else None
        except (OSError, http.client.HTTPException): return None
        finally: connection.close()

    def wait_until_ready(self):
        deadline = time.time() + PATIENCE
        for member in self.members:
            wait_until(lambda: self.get(member, '/ready') is not None, f'{member} to be ready', round(deadline - time.time()))

    def leading_zone(self):
        leads = ['tidepool_control_leader 1' in (self.get(store, '/metrics') or '') for store in self.stores]
        return leads.index(True) if any(leads) else 0
