"""Small helpers for scripts with a few connections."""

import select


def has_answered(connection, seconds):
    "Whether the query that was started on the connection has been answered within so many seconds."
    return bool(select.select([connection.s], [], [], seconds)[0])


def outcome(result):
    return result.state or result.rows or result.tag
