//! Logins and their ends, when the role or the cluster has changed.

use std::io::{Read, Write};
use std::net::TcpStream;

use tidepool_testbed::rows;

use crate::operating::status_of_get;
use crate::start;

#[test]
fn a_stored_setting_that_no_longer_applies_is_only_a_warning() {
    let cluster = start("--nodes 1");
    rows(
        &mut cluster.connect(0),
        "CREATE ROLE gone; ALTER DATABASE tidepool SET role = gone; DROP ROLE gone",
    );
    let done = cluster.command("psql").args(["-Xc", "SELECT"]).output().unwrap();
    let complaints = String::from_utf8_lossy(&done.stderr);
    assert!(done.status.success() && complaints.contains("WARNING"), "{complaints}");
}

#[test]
fn the_console_admits_no_role_that_it_cannot_check() {
    let cluster = start("--nodes 1");
    let (admin, address) = (&mut cluster.connect(0), cluster.process("store0").http);
    rows(admin, "CREATE USER leaver PASSWORD 'secret' IN ROLE pg_monitor");
    let (mut socket, form) = (TcpStream::connect(&address).unwrap(), "user=leaver&password=secret");
    write!(socket, "POST /login HTTP/1.0\r\nContent-Length: {}\r\n\r\n{form}", form.len()).unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    let cookie = answer.split([' ', ';']).find(|it| it.starts_with("tidepool=")).unwrap();
    assert_eq!(status_of_get(&address, "/history", cookie), "200");
    rows(admin, "DROP ROLE leaver");
    cluster.kill("node0");
    assert_eq!(status_of_get(&address, "/history", cookie), "503");
}

#[test]
fn a_cancel_request_over_tls_ends_with_a_closing_alert() {
    let cluster = start("--nodes 1");
    let mut socket = TcpStream::connect(("127.0.0.1", cluster.config(0).get_ports()[0])).unwrap();
    socket.write_all(&tidepool_pgclient::TLS_REQUEST).unwrap();
    socket.read_exact(&mut [0]).unwrap();
    let (config, name) = (tidepool_pgclient::tls_config(None), "localhost".try_into().unwrap());
    let mut tls = rustls::StreamOwned::new(
        rustls::ClientConnection::new(config.into(), name).unwrap(),
        socket,
    );
    tls.write_all([16, 80877102, 1, 1].map(u32::to_be_bytes).as_flattened()).unwrap();
    assert_eq!(tls.read_to_end(&mut Vec::new()).unwrap(), 0);
}
