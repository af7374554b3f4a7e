"""A first page of groups reads all the rows if it has a HAVING. PostgreSQL stops once the page is full."""
import re

from harness import Cluster, expect, main

ROWS = 20000


def reads_a_page() -> None:
    with Cluster(nodes=1) as cluster:
        client = cluster.connect()
        client.ok('create table postings(account int, id int, primary key (account, id))')
        client.ok(f'insert into postings select n / 4, n from generate_series(1, {ROWS}) n')
        page = 'select account from postings group by 1 having count(*) > 1 order by 1 limit 5'
        plan = '\n'.join(str(row[0]) for row in client.query(f'explain (analyze, costs off) {page}')[-1].rows)
        most = max(map(int, re.findall(r'rows=(\d+)', plan)))
        expect(most < ROWS / 20, f'an operator gave {most} rows:\n{plan}')


main(reads_a_page)
