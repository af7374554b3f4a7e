//! The drills of certificates and roles.

use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};

use super::Sites;
use crate::cluster::{Member, wait_for};
use crate::connection::{Connection, PATIENCE};

/// The user, the password, the certificate and `sslmode`.
const ATTEMPTS: [(&str, &str, Option<&str>, &str); 8] = [
    ("ann", "a", Some("ann"), "verify-full"),
    ("ann", "wrong", Some("ann"), "verify-full"),
    ("ann", "a", None, "verify-full"),
    ("ann", "a", None, "disable"),
    ("ann", "wrong", Some("forged"), "verify-full"),
    ("bob", "wrong", Some("bob"), "verify-full"),
    ("bob", "b", Some("bob"), "verify-full"),
    ("tidepool", "wrong", Some("ann"), "verify-full"),
];

pub fn certificates(sites: &mut Sites) -> Result<()> {
    let (mut cluster, node) = (sites.create()?, Member::Node(0));
    cluster.connect(0)?.query("create user ann password 'a'; create user bob password 'b'")?;
    let (files, endpoint) = (cluster.data.clone(), cluster.endpoints().swap_remove(0));
    let (address, port) = endpoint.split_once(':').context("no port")?;
    let authority = "[ca]\ndefault_ca=it\n[it]\ndatabase=index\ncrlnumber=number\ndefault_md=sha256\ndefault_crl_days=1\n";
    for (name, text) in [("index", ""), ("ca.conf", authority), ("number", "01")] {
        fs::write(files.join(name), text)?;
    }
    let openssl = |words: String| {
        let output = Command::new("openssl").args(words.split(' ')).current_dir(&files).output()?;
        ensure!(
            output.status.success(),
            "openssl {words}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    };
    let request = |user: &str, file: &str| {
        format!(
            "req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN={user} -keyout {file}.key -out {file}.pem"
        )
    };
    let leaf = "-addext basicConstraints=CA:FALSE";
    openssl(request("ca", "ca"))?;
    openssl(format!("{} {leaf}", request("ann", "forged")))?;
    for name in ["node", "ann", "bob"] {
        openssl(format!(
            "{} -CA ca.pem -CAkey ca.key {leaf} -addext subjectAltName=IP:{address}",
            request(name, name)
        ))?;
    }
    for verb in ["-revoke bob.pem", "-gencrl -out revoked.pem"] {
        openssl(format!("ca -config ca.conf -cert ca.pem -keyfile ca.key {verb}"))?;
    }
    let logs_in = |(user, password, certificate, mode): &(&str, &str, Option<&str>, &str)| {
        let shown =
            certificate.map(|it| format!("sslcert={it}.pem sslkey={it}.key")).unwrap_or_default();
        let target = format!(
            "host={address} port={port} dbname=tidepool user={user} password={password} sslmode={mode} sslrootcert=ca.pem {shown}"
        );
        let output =
            Command::new("psql").args(["-Xwc", "select", &target]).current_dir(&files).output();
        output.is_ok_and(|it| it.status.success())
    };
    for (rule, admitted) in [("or-password", 3), ("alone", 2), ("and-password", 1)] {
        let flags = [
            ("certificate", "node.pem"),
            ("key", "node.key"),
            ("client-ca", "ca.pem"),
            ("client-crl", "revoked.pem"),
        ];
        let flags =
            flags.map(|(flag, file)| format!("--tls-{flag}={}", files.join(file).display()));
        cluster.kill(&[node]);
        cluster.arguments.insert(
            node,
            flags
                .into_iter()
                .chain([format!("--client-certificate={rule}"), "--require-tls=remote".into()])
                .collect(),
        );
        cluster.recover()?;
        let found: Vec<_> = ATTEMPTS.into_iter().filter(logs_in).collect();
        ensure!(found == ATTEMPTS[..admitted], "{rule} admits {found:?}");
    }
    Ok(())
}

pub fn roles_across_nodes(sites: &mut Sites) -> Result<()> {
    let cluster = sites.create()?;
    let mut admin = cluster.connect(0)?;
    admin.query(
        "create table secret (n int); create user ann password 'word' connection limit 2; \
         create user monitor password 'word' in role pg_monitor, pg_signal_backend",
    )?;
    let log_in = |user, node: usize| {
        Connection::log_in(&cluster.endpoints()[node], user, "word", "tidepool", PATIENCE)
    };
    let ([sleeper, second, third], mut monitor) =
        ([0, 1, 2].map(|node| log_in("ann", node)), log_in("monitor", 2)?);
    ensure!(second.is_ok() && third.is_err(), "the limit on connections does not count all nodes");
    let [admins_id] = admin.row("select pg_backend_pid()")?;
    for sql in ["select * from secret", &format!("select pg_terminate_backend({admins_id})")] {
        ensure!(monitor.query(sql).is_err_and(|it| it.code() == "42501"), "a monitor may `{sql}`");
    }
    monitor.query("select * from tidepool_waits")?;
    let mut sleeper = sleeper?;
    let sleep = thread::spawn(move || sleeper.query("select pg_sleep(60)"));
    let cancel =
        "select pg_cancel_backend(pid) from pg_stat_activity where query like 'select pg_sleep%'";
    wait_for(Duration::from_secs(10), "the sleeper is found", || {
        Ok(!monitor.query(cancel)?.is_empty())
    })?;
    let outcome = sleep.join().expect("a sleeper");
    ensure!(outcome.is_err_and(|it| it.code() == "57014"), "the sleeper was not cancelled");
    admin.query("alter user monitor valid until '2001-01-01'")?;
    ensure!((0..3).all(|node| log_in("monitor", node).is_err()), "an expired password logs in");
    Ok(())
}
