"""In PL/pgSQL, `a.b` is the field of the innermost record `a`. Only if there is none so near does `a` mean a
function's name or a block's label."""

from _answers import ask
from harness import main


def refund(row, kind="transfers"):
    return f"""
    create table transfers (id int primary key, amount numeric); insert into transfers values (1, 20);
    create function refund(which int, amount numeric) returns numeric language plpgsql as $$
    declare {row} {kind};
    begin
        select * into {row} from transfers where id = which;
        return least(amount, {row}.amount);  -- Never more than was paid.
    end$$"""


def read():
    ask(refund("refund"), ("select refund(1, 5000)", [(20,)]), may_refuse=True)


def record():
    ask(refund("refund", "record"), ("select refund(1, 5000)", [(20,)]), may_refuse=True)


def written():
    ask(
        """
    create table transfers (id int, amount numeric);
    create function transfer(id int, amount numeric) returns void language plpgsql as $$
    declare transfer transfers;
    begin
        transfer.id := id;
        transfer.amount := amount;
        insert into transfers values (transfer.*);
    end$$""",
        ("select transfer(1, 20); table transfers", [(1, 20)]),
        may_refuse=True,
    )


def control():
    ask(refund("original"), ("select refund(1, 5000)", [(20,)]))


main(read, record, written, control)
