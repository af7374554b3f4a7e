"""Create the ledger, with ten accounts."""
import sqlalchemy as sa
from alembic import op

revision, down_revision = "1", None


def upgrade():
    accounts = op.create_table(
        "accounts",
        sa.Column("id", sa.BigInteger, sa.Identity(), primary_key=True),
        sa.Column("name", sa.Text, nullable=False),
        sa.Column("balance", sa.Numeric(14, 2), nullable=False))
    op.create_table(
        "transfers",
        sa.Column("key", sa.Uuid, primary_key=True),
        sa.Column("source", sa.BigInteger, sa.ForeignKey("accounts.id"), nullable=False),
        sa.Column("destination", sa.BigInteger, sa.ForeignKey("accounts.id"), nullable=False),
        sa.Column("amount", sa.Numeric(), nullable=False),
        sa.CheckConstraint("amount > 0 AND amount < 1e12 AND amount = round(amount, 2)", name="whole_cents"),
        sa.CheckConstraint("source <> destination", name="two_accounts"),
        sa.Column("posted_at", sa.DateTime(timezone=True), server_default=sa.func.now(), nullable=False))
    op.bulk_insert(accounts, [{"id": n, "name": f"customer {n}", "balance": 1000} for n in range(1, 11)])


def downgrade():
    op.drop_table("transfers")
    op.drop_table("accounts")
