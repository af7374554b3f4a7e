"""Messages of the extended protocol, and a plain record of what comes back."""

import struct

from pgwire import msg, z


def parse(name, sql, oids=()):
    return msg(b"P", z(name) + z(sql) + struct.pack(f"!h{len(oids)}I", len(oids), *oids))


def bind(name, values=(), portal="", binary_results=False):
    """A value is None, text, or bytes in the binary format."""
    body = (
        z(portal)
        + z(name)
        + struct.pack(f"!h{len(values)}h", len(values), *[isinstance(v, bytes) for v in values])
        + struct.pack("!h", len(values))
    )
    for v in values:
        if v is not None and not isinstance(v, bytes):
            v = str(v).encode()
        body += struct.pack("!i", -1) if v is None else struct.pack("!i", len(v)) + v
    return msg(b"B", body + (b"\0\1\0\1" if binary_results else b"\0\0"))


def execute(portal="", rows=0):
    return msg(b"E", z(portal) + struct.pack("!i", rows))


def describe(kind, name=""):
    return msg(b"D", kind.encode() + z(name))


def close(kind, name=""):
    return msg(b"C", kind.encode() + z(name))


def query(sql):
    return msg(b"Q", z(sql))


def run(sql, values=(), oids=()):
    return parse("", sql, oids) + bind("", values) + execute()


def again(name, values=()):
    return bind(name, values) + execute()


SYNC, FLUSH = msg(b"S"), msg(b"H")


def answers(conn, data, readies=1, messages=False):
    """Sends it, and lists the answers up to the last ReadyForQuery: rows as tuples, and the others as short
    strings."""
    conn.send(data)
    out = []
    while readies:
        kind, body = conn.read()
        if kind == b"D":
            row, at = [], 2
            for _ in range(struct.unpack("!h", body[:2])[0]):
                size = struct.unpack_from("!i", body, at)[0]
                at += 4
                row.append(None if size < 0 else body[at : at + size].decode(errors="backslashreplace"))
                at += max(size, 0)
            out.append(tuple(row))
        elif kind == b"C":
            out.append(body[:-1].decode())
        elif kind == b"E":
            fields = conn.fields(body)
            conn.last_message = fields["M"]
            out.append("ERROR " + fields["C"] + (" " + fields["M"] if messages else ""))
        elif kind == b"N":
            out.append("NOTICE " + conn.fields(body)["M"])
        elif kind == b"s":
            out.append("suspended")
        elif kind == b"S":
            out.append("status " + body.decode(errors="replace").replace("\0", " ").strip())
        elif kind == b"A":
            out.append("notification " + body[4:].decode(errors="replace").replace("\0", " ").strip())
        elif kind == b"t":
            out.append(
                "takes "
                + " ".join(str(o if o < 16384 else "own") for o in struct.unpack(f"!{len(body) // 4}I", body[2:]))
            )
        elif kind == b"T":
            columns, at = [], 2
            for _ in range(struct.unpack("!h", body[:2])[0]):
                end = body.index(0, at)
                _, _, oid, _, typmod, _ = struct.unpack_from("!IhIhih", body, end + 1)
                columns.append(
                    f"{body[at:end].decode(errors='replace')}:{oid if oid < 16384 else 'own'}"
                    + (f"({typmod})" if typmod != -1 else "")
                )
                at = end + 19
            out.append("columns " + " ".join(columns))
        elif kind == b"d":
            out.append((body.decode(errors="backslashreplace"),))
        elif kind == b"Z":
            out.append("ready " + body.decode())
            readies -= 1
    return out
