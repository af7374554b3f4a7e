# Logging in to the console

The console must be behind a login, on the HTTP port beside `/metrics`. Reasoned, not measured.

**First: only a token**, signed with the cluster's secret. A password would have crossed the network
in clear, and SCRAM in the page needs `crypto.subtle`, which browsers withhold from plain HTTP. But
then whoever has the secret must hand out links, and the log can't say who looked. A bank expects
each person to log in as themselves, as in CockroachDB's console.

**Now: a role's password too.** What stood in the way was the lack of TLS, so the same port speaks
HTTPS when the first byte says so, with the certificate that SQL clients see. A second port would
have changed the interface, and redirecting would have broken health checks. The form is disabled,
and a password refused, unless the connection is encrypted or on loopback. The page shows everyone's
statements, so it is for members of `pg_monitor`. Wrong passwords are tried one at a time,
ten a second for each process.

The token stays, for two reasons. It is what a password is exchanged for, so any process can check it
with no state. And passwords are in the catalog, so none can be checked while the cluster is down,
which is when the console is most wanted. Its cost: dropping a role doesn't end that role's eight
hours at the console.

The server keeps no history either. Each request reads every process twice, a second apart, and the
page remembers the answers. So a console that no one looks at costs nothing, and `tidepool status`
is the same code; but the graphs start empty. History is Prometheus's job.
