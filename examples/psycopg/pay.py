"""Posts the transfers on standard input ("from to amount"), each exactly once, with psycopg 3."""
import os
import sys
import time
import uuid
from decimal import Decimal

import psycopg


def post(connection, key, source, destination, amount):
    with connection.transaction():
        recorded = connection.execute(
            "INSERT INTO transfers (key, source, destination, amount) VALUES (%s, %s, %s, %s)"
            " ON CONFLICT (key) DO NOTHING", (key, source, destination, amount))
        if recorded.rowcount == 0:
            return  # an earlier try did commit
        # In the order of their ids, so that transfers don't deadlock. executemany() is pipelined.
        changes = sorted([(source, -amount), (destination, amount)])
        connection.cursor().executemany("UPDATE accounts SET balance = balance + %s WHERE id = %s",
                                        [(change, account) for account, change in changes])


connection = None
for line in sys.stdin:
    source, destination, amount = line.split()
    key, deadline = uuid.uuid4(), time.monotonic() + 60
    while True:
        try:
            connection = connection or psycopg.connect(os.environ["DATABASE_URL"], autocommit=True, connect_timeout=5)
            post(connection, key, int(source), int(destination), Decimal(amount))
            break
        except psycopg.OperationalError:  # classes 08, 40 and 57, and broken connections
            if time.monotonic() > deadline:
                raise
            if connection:
                connection.close()
            connection = None
            time.sleep(0.05)
    print("posted", key, flush=True)
