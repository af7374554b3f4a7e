"""What the feed's reproductions share: a consumer of a pgoutput slot."""

import struct


class Decoder:
    "Turns pgoutput's messages into (kind, table, old, new), where a row is a dict of texts."

    def __init__(s):
        s.tables = {}

    def row(s, names, m, at):
        values, at = [], at + 2
        for _ in names:
            kind, at = m[at], at + 1
            if kind in b"tb":
                n = struct.unpack_from("!i", m, at)[0]
                value = m[at + 4 : at + 4 + n]
                at += 4 + n
                values.append(value.decode(errors="replace") if kind == 116 else value)
            else:
                values.append(None if kind == 110 else ...)
        return dict(zip(names, values, strict=False)), at

    def take(s, m):
        kind = chr(m[0])
        if kind == "R":
            _, name, rest = m[5:].split(b"\0", 2)
            names, at = [], 3
            for _ in range(struct.unpack_from("!h", rest, 1)[0]):
                end = rest.index(0, at + 1)
                names.append(rest[at + 1 : end].decode())
                at = end + 9
            s.tables[m[1:5]] = name.decode(), names
        elif kind in "IUD":
            (name, names), old, new, at = s.tables[m[1:5]], None, None, 5
            if m[at] in b"KO":
                old, at = s.row(names, m, at + 1)
            if kind != "D":
                new, at = s.row(names, m, at + 1)
            return [(kind, name, old, new)]
        elif kind == "T":
            return [("T", s.tables[m[i : i + 4]][0], None, None) for i in range(6, len(m), 4)]
        elif kind == "M":
            return [("M", m[10:].split(b"\0")[0].decode(), None, None)]
        return []


def changes(c, slot, publication="p", how="get"):
    "The slot's changes, through SQL."
    decoder, sql = (
        Decoder(),
        f"select encode(data, 'hex') from pg_logical_slot_{how}_binary_changes('{slot}', null, null, "
        f"'proto_version', '1', 'publication_names', '{publication}', 'messages', 'true')",
    )
    return [change for (data,) in c.ok(sql) for change in decoder.take(bytes.fromhex(data))]
