"""An `xml` value loses its `<?xml ...?>` when it is stored. PostgreSQL leaves it out only when it shows the value.

Breaks "PostgreSQL's answer and SQLSTATE, or 0A000".
"""
from harness import *

DOCUMENT = '<?xml version="1.0" encoding="UTF-8"?><payment/>'


def declaration_is_lost():
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok(f"create table messages(body xml); insert into messages values ('{DOCUMENT}')")
        same('the text', client.one('select body::text from messages'), DOCUMENT)


main(declaration_is_lost)
