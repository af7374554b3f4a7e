//! A connection that a pool has reset is as it was at its login.

use crate::server::TestServer;

#[test]
fn a_reset_brings_back_the_configured_role() {
    let server = TestServer::start();
    server.connect().query("CREATE ROLE teller; ALTER ROLE tidepool SET role = teller").lines();
    let mut client = server.connect();
    for reset in ["DISCARD ALL", "RESET SESSION AUTHORIZATION", "SET SESSION AUTHORIZATION DEFAULT"]
    {
        let changed =
            client.query("SET SESSION AUTHORIZATION tidepool; SELECT current_user").lines();
        assert_eq!(changed[1], "(tidepool)");
        client.query(reset).lines();
        assert_eq!(client.query("SELECT current_user").lines()[0], "(teller)", "{reset}");
    }
}

#[test]
fn a_reset_that_is_never_allowed_is_an_ordinary_error() {
    let server = TestServer::start();
    let mut client = server.connect();
    for reset in ["RESET max_connections", "RESET is_superuser", "SET wal_level TO DEFAULT"] {
        assert_eq!(client.query(reset).lines(), ["ERROR 55P02"], "{reset}");
    }
}
