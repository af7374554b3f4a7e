"""A prepared statement reads a date or time literal again at each execution, by the settings of that moment.

PostgreSQL reads it once, when the statement is prepared. Plans here are shared by all sessions, so they hold the literal as text.
"""
from harness import *


def after_a_change_of_zone():
    with Cluster(nodes=1) as cluster:
        a = cluster.connect(0)
        a.ok("set timezone = 'UTC'")
        a.ok("prepare midnight as select extract(epoch from '2020-01-02 00:00'::timestamptz)::bigint")
        a.ok("set timezone = 'Asia/Tokyo'")
        same('the prepared instant', a.one('execute midnight'), '1577923200')


main(after_a_change_of_zone)
