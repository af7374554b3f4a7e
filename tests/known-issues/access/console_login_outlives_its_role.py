"""A dropped role's console login works again whenever no node answers within a second.

What a user sees: a member of `pg_monitor` logs in to the console. Its role is dropped, and its cookie gets 401.
Then one node of
three is paused, or all nodes are down. The same cookie now gets 200 from `/overview` and `/history`: the members
with their
addresses, the rates, the problems and the last hour. That lasts for the 8 hours of the login.

Promise: A6 (HTTP gives only `/ready` and `/metrics` without a login, which ends with the role's right).
docs/operations.md: "That login
ends when the role or its password changes so that it would fail".

Cause (read): `require_login` in crates/app/tools/console/src/web.rs lets every request but `/sessions` through if
`console_verifier` fails
or takes a second. It does not remember a login that it has already seen to have ended. One silent node is enough,
since
`Operator::next_member` asks the nodes in turn.

Should: the cookie gets no 200 once its role is gone.
"""

import http.client

from harness import Cluster, expect, main, same


def ask(cluster, method, path, body=None, **headers):
    connection = http.client.HTTPConnection(cluster.processes()["store0"]["http"], timeout=40)
    connection.request(method, path, body, headers)
    answer = connection.getresponse()
    return answer.status, answer.getheader("set-cookie"), answer.read()


def attempt(fault):
    with Cluster(nodes=3, flags=["--threads", 1]) as cluster:
        c = cluster.connect()
        c.ok("create role leaver login password 'a-long-password' in role pg_monitor")
        cookie = ask(cluster, "POST", "/login", "user=leaver&password=a-long-password")[1].split(";")[0]
        assert ask(cluster, "GET", "/history", Cookie=cookie)[0] == 200
        c.ok("drop role leaver")
        same("after DROP ROLE", ask(cluster, "GET", "/history", Cookie=cookie)[0], 401)
        fault(cluster)
        for path in ["/overview"] * 3 + ["/history"] * 3:
            status, _, body = ask(cluster, "GET", path, Cookie=cookie)
            if not expect(status != 200, f"the dropped role gets {path}: {body[:100]}"):
                break


def one_node_is_paused():
    attempt(lambda cluster: cluster.pause("node2"))


def all_nodes_are_down():
    attempt(lambda cluster: [cluster.kill(f"node{i}") for i in range(3)])


def control():
    attempt(lambda cluster: None)


main(one_node_is_paused, all_nodes_are_down, control)
