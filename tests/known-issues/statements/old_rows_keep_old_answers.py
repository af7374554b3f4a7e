"""A generated column or a partition key that 01ec486 computed with a regular expression under COLLATE "C" keeps its old answer.

Should: agree with its expression after the upgrade, or `tidepool check` names the table.
"""
from harness import *


def after_an_upgrade():
    with Cluster(nodes=1) as cluster:
        subprocess.run(['tar', '-xzf', 'tests/last-release/old-rows.tar.gz', '-C', cluster.scratch], check=True)
        cluster.cli('restore', '--from', cluster.scratch + '/archive', check=True)
        client = cluster.connect()
        if cluster.cli('check').returncode == 0:
            same('the generated column', client.one('select is_word from payees'), 'f')
            same('the partition', client.one('select tableoid::regclass from names'), 'others')


main(after_an_upgrade)
