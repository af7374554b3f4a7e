"""The ledger as SQLAlchemy sees it. `alembic upgrade head` creates it, and `alembic check` compares."""
import os
import uuid
from datetime import datetime
from decimal import Decimal

import psycopg
from sqlalchemy import BigInteger, CheckConstraint, DateTime, ForeignKey, Identity, Numeric, Text, create_engine, func
from sqlalchemy.dialects.postgresql import JSONB
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, relationship

# libpq reads the URL itself, with all its hosts.
engine = create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(os.environ["DATABASE_URL"], connect_timeout=5))


class Base(DeclarativeBase):
    type_annotation_map = {int: BigInteger, str: Text, Decimal: Numeric(14, 2), datetime: DateTime(timezone=True), dict: JSONB}


class Account(Base):
    __tablename__ = "accounts"
    __table_args__ = (CheckConstraint("balance >= 0", name="not_overdrawn"),)

    id: Mapped[int] = mapped_column(Identity(), primary_key=True)
    holder: Mapped[str] = mapped_column(unique=True)
    balance: Mapped[Decimal]


class Transfer(Base):
    __tablename__ = "transfers"
    __table_args__ = (
        # Numeric(14, 2) would round 0.005 here, and each balance another way. The bound keeps NaN out.
        CheckConstraint("amount > 0 AND amount < 1e12 AND amount = round(amount, 2)", name="whole_cents"),
        CheckConstraint("source <> destination", name="two_accounts"),
    )

    key: Mapped[uuid.UUID] = mapped_column(primary_key=True)
    source: Mapped[int] = mapped_column(ForeignKey("accounts.id"), index=True)
    destination: Mapped[int] = mapped_column(ForeignKey("accounts.id"))
    amount: Mapped[Decimal] = mapped_column(Numeric())
    posted_at: Mapped[datetime] = mapped_column(server_default=func.now())
    details: Mapped[dict | None]

    payer: Mapped[Account] = relationship(foreign_keys=source)
