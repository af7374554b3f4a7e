"""Two transactions that begin by adding to the same row, and so must run as if one came after the other."""

from _two import has_answered

BRANCHES = "create table branches (id int primary key, postings int); insert into branches values (1, 0);"


MUTEX = "update branches set postings = postings + 1 where id = 1"


class Second:
    "Sends its statements one at a time. Those behind one that waits are sent once that is answered."

    def __init__(s, connection):
        s.connection, s.todo, s.sent, s.answers = connection, [], None, {}

    def run(s, *statements, patience=1):
        s.todo += statements
        while s.sent or s.todo:
            if not s.sent:
                s.sent = s.todo.pop(0)
                s.connection.start(s.sent)
            if not has_answered(s.connection, patience):
                return
            s.answers[s.sent], s.sent = s.connection.collect()[-1], None
