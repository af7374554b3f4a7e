"""`promote` can be run again, and then says the same. On a cluster that has long taken over, it should disturb no
one."""

from _by_hand import sites
from harness import expect, main
from pgwire import Lost


def run(again):
    with sites("first", "second") as (first, second):
        first.start()
        second.start()
        first.connect().ok("create table payments (id int primary key)")
        first.tool("backup", "--follow", "--to", first.scratch + "/archive", says="is complete")
        second.tool("standby", "--from", first.scratch + "/archive", says="serves reads")
        second.cli("promote", check=True)
        client = second.connect()
        client.ok("begin; insert into payments values (1)")
        if again:
            second.cli("promote")
        try:
            client.ok("commit")
        except Lost as lost:
            expect(False, f"a payment on the promoted cluster was ended: {lost}")


def run_again():
    run(True)


def control():
    run(False)


main(run_again, control)
