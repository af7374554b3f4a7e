"""A statement whose commit is on its way to a slow log outlasts its `statement_timeout`, as it does in PostgreSQL.

Breaks "a cancellation or a timeout ends any wait" (docs/guarantees.md). The node reaches the stores through relays that hold up all but its leases.
"""
import socket, threading
from harness import *

LEASE, SERVICE_AT = 3, 44  # `Service::Lease`, and where a link's greeting has it
flowing = threading.Event()


def pump(source, sink, is_lease):
    try:
        while data := source.recv(65536):
            if not is_lease: flowing.wait()
            sink.sendall(data)
    except OSError: pass


def serve(listener, port):
    while True:
        near = listener.accept()[0]
        is_lease = near.recv(SERVICE_AT + 1, socket.MSG_PEEK | socket.MSG_WAITALL)[SERVICE_AT:] == bytes([LEASE])
        far = socket.create_connection(('127.0.0.1', port))
        for ends in ((near, far), (far, near)): threading.Thread(target=pump, args=(*ends, is_lease), daemon=True).start()


def relay(store):
    listener = socket.create_server(('127.0.0.1', 0))
    threading.Thread(target=serve, args=(listener, int(store.rsplit(':')[1])), daemon=True).start()
    return f'127.0.0.1:{listener.getsockname()[1]}'


def connect_when_ready(cluster):
    for _ in range(300):
        try:
            client = cluster.connect(timeout=30)
            client.ok('select from t')
            return client
        except (Lost, SqlError): time.sleep(0.2)


def timeout_ends_the_wait():
    flowing.set()
    with Cluster(nodes=1) as cluster:
        cluster.connect().ok('create table t (id int primary key)')
        argv = cluster.processes()['node0']['argv']
        cluster.kill('node0')
        at = argv.index('--stores') + 1
        argv[at] = ','.join(map(relay, argv[at].split(',')))
        node = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            client = connect_when_ready(cluster)
            client.ok('insert into t values (1)')
            client.ok("set statement_timeout = '1s'")
            flowing.clear()
            threading.Timer(6, flowing.set).start()
            began = time.time()
            state = client.query('insert into t values (2)')[-1].state
            took = time.time() - began
            expect(took < 4, f'with a timeout of 1 s, the insert took {took:.0f} s and got {state or "no error"}')
        finally:
            node.kill()


main(timeout_ends_the_wait)
