"""While a standby makes its first copy, a reader sees some tables and not others, if the definitions exceed 64 MiB.

They are then written in several commits, and nothing keeps clients out meanwhile.
"""
from harness import *

LARGE = dict(nodes=1, cache_mib=512, flags=['--threads', 1])
TABLES = "select count(*) from pg_class where relname ~ '^t[0-9]$'"


def a_reader_during_the_first_copy():
    with Cluster(**LARGE) as first, Cluster(offset=500, **LARGE) as second:
        archive, admin, tools = first.scratch + '/archive', first.connect(), []
        for number in range(10): admin.ok(f"create table t{number} (); comment on table t{number} is '{'x' * 12_000_000}'")
        try:
            tools.append(subprocess.Popen([TIDEPOOL, 'backup', '--follow', '--dir', first.dir, '--to', archive], stdout=subprocess.PIPE))
            tools[0].stdout.readline()
            tools.append(standby := subprocess.Popen([TIDEPOOL, 'standby', '--dir', second.dir, '--from', archive]))
            # The command goes in steps that are too short for it to send a second commit unseen.
            seen = 0
            while not seen and standby.poll() is None:
                standby.send_signal(signal.SIGCONT)
                time.sleep(0.02)
                standby.send_signal(signal.SIGSTOP)
                try: seen = int(second.connect().one(TABLES))
                except (Lost, SqlError): pass
            expect(seen in (0, 10), f'a reader saw {seen} of 10 tables')
        finally:
            for tool in tools: tool.kill()


main(a_reader_during_the_first_copy)
