"""Change tables that already hold rows."""
import sqlalchemy as sa
from alembic import op
from sqlalchemy.dialects.postgresql import JSONB

revision, down_revision = "2", "1"


def upgrade():
    op.alter_column("accounts", "name", new_column_name="holder")
    op.create_unique_constraint("accounts_holder_key", "accounts", ["holder"])
    op.create_check_constraint("not_overdrawn", "accounts", "balance >= 0")
    op.add_column("transfers", sa.Column("details", JSONB))
    op.create_index("ix_transfers_source", "transfers", ["source"])


def downgrade():
    op.drop_index("ix_transfers_source")
    op.drop_column("transfers", "details")
    op.drop_constraint("not_overdrawn", "accounts")
    op.drop_constraint("accounts_holder_key", "accounts")
    op.alter_column("accounts", "holder", new_column_name="name")
