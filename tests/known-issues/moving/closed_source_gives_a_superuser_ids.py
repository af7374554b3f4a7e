"""After a cutover, PostgreSQL still answers a superuser's `nextval`. tidepool then gives the same ids out again.

Cause: the fence is made of triggers (crates/app/tools/import/src/fence.rs), and none fires for a sequence.
"""

from _moving import SMALL, cut_over
from _postgres import SOURCE, postgres
from harness import Cluster, expect, main
from pgwire import Conn


def after_a_cutover():
    with postgres() as source, Cluster(**SMALL) as cluster:
        source.ok("create table payments (id serial primary key); insert into payments default values")
        assert cut_over(cluster)[0]
        closed = Conn(SOURCE, "postgres", db="bank")
        answer = closed.query("begin read write; select nextval('payments_id_seq'); commit")[-1]
        expect(answer.state, "the closed source has given out an id")


main(after_a_cutover)
