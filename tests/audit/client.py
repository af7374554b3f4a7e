"""A client that records each transaction, and what it was told of its outcome."""
import contextlib, io, random, sys, time
from pathlib import Path

from record import PASSWORD, PATIENCE, write

sys.path.append(str(Path(__file__).resolve().parent.parent / 'known-issues'))
from pgwire import Conn, Lost, SqlError  # noqa: E402


def url(endpoint, database='tidepool'): return f'postgres://tidepool:{PASSWORD}@{endpoint}/{database}?sslmode=disable'


class Connection(Conn):
    def __init__(self, endpoint, timeout=PATIENCE, database='tidepool'):
        self.notifications = []
        super().__init__(endpoint, 'tidepool', PASSWORD, database, timeout)

    def read(self):
        kind, body = super().read()
        if kind == b'A': self.notifications.append(body[4:].split(b'\0')[1].decode())
        return kind, body

    def numbers(self, sql): return [None if value is None else int(value) for value in self.ok(sql)[0]]

    def in_pipeline(self, *statements):
        for result in self.pipeline(statements):
            if result.state: raise SqlError(result)


class Client:
    "It stays with a random node for a while, and goes to another when that one fails."
    def __init__(self, number, endpoints, options):
        self.endpoints, self.accounts, self.rows = endpoints, options.accounts, options.rows
        self.database, self.settings, self.setting = options.database, options.settings, None
        self.random = random.Random(f'{options.seed} {number}')
        self.number, self.count, self.connection, self.node, self.lines = number, 0, None, None, io.StringIO()

    def connect(self):
        if self.connection and self.random.random() < 0.003: self.disconnect()
        if not self.connection:
            self.node = self.random.choice(sorted(self.endpoints))
            try: self.connection = self.log_in()
            except (Lost, SqlError): time.sleep(0.05)
        return self.connection

    def log_in(self):
        connection = Connection(self.endpoints[self.node], database=self.database)
        if self.settings: self.setting = self.random.choice([None, *self.settings])
        if self.setting: connection.ok(f'set {self.setting}')
        return connection

    def disconnect(self):
        self.connection.close()
        self.connection = None

    @contextlib.contextmanager
    def operation(self, kind, **fields):
        "Records what the block does. An error ends the block, and the client's turn goes on after it."
        self.count += 1
        operation = dict(kind=kind, id=self.number * 10**7 + self.count, node=self.node, **fields, begin=time.time())
        if self.setting: operation['setting'] = self.setting
        try:
            yield operation
            operation.update(end=time.time(), outcome='ok')
        except SqlError as error:
            outcome = 'unknown' if error.state == '08007' else 'failed'
            operation.update(end=time.time(), outcome=outcome, state=error.state, message=str(error))
            if error.state in ('57P03', '08007') or self.connection.status != 'I': self.disconnect()
            time.sleep(0.02)
        except Lost as error:
            state = str(error).split()[1] if str(error).startswith('FATAL') else 'hung' if str(error) == 'timed out' else 'lost'
            operation.update(end=time.time(), outcome='unknown', state=state, message=str(error))
            self.disconnect()
        write(self.lines, 'operation', operation)
