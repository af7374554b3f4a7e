"""Posts the transfers on standard input ("from to amount"), each exactly once, with SQLAlchemy's ORM."""
import sys
import time
import uuid
from decimal import Decimal

from sqlalchemy import select
from sqlalchemy.exc import OperationalError
from sqlalchemy.orm import Session

from models import Account, Transfer, engine


def post(key, source, destination, amount):
    with Session(engine) as session, session.begin():
        both = select(Account).where(Account.id.in_([source, destination])).order_by(Account.id).with_for_update()
        accounts = {account.id: account for account in session.scalars(both)}
        if session.get(Transfer, key):
            return  # an earlier try did commit
        accounts[source].balance -= amount
        accounts[destination].balance += amount
        session.add(Transfer(key=key, payer=accounts[source], destination=destination, amount=amount,
                             details={"channel": "example"}))


for line in sys.stdin:
    source, destination, amount = line.split()
    key, deadline = uuid.uuid4(), time.monotonic() + 60
    while True:
        try:
            post(key, int(source), int(destination), Decimal(amount))
            break
        except OperationalError:  # classes 08, 40 and 57, and broken connections
            if time.monotonic() > deadline:
                raise
            engine.dispose()
            time.sleep(0.05)
    print("posted", key, flush=True)
