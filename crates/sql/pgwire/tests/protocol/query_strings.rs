//! A string of statements is read once, even if a later one has to run again.

use crate::server::on_both;

const TABLES: &str = "CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    CREATE TABLE first (name text); CREATE TABLE second (name text)";
const FINDS_NO_ROW: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 99";

#[test]
fn each_copy_gets_its_own_data() {
    on_both(|connect| {
        let mut client = connect();
        client.query(TABLES).lines();
        client.query(&format!("COPY first FROM STDIN; {FINDS_NO_ROW}; COPY second FROM STDIN"));
        client.message(b'd', b"a\nb\n").message(b'c', &[]).message(b'd', b"z\n").message(b'c', &[]);
        assert!(client.lines().contains(&"UPDATE 0".to_owned()));
        assert_eq!(client.query("TABLE second").lines(), ["(z)", "SELECT 1"]);

        client.query(&format!("COPY first FROM STDIN; {FINDS_NO_ROW}")).send();
        assert_eq!(client.receive().unwrap().0, b'G');
        assert_eq!(client.message(b'd', b"c\n").message(b'c', &[]).lines(), ["COPY 1", "UPDATE 0"]);
    });
}

#[test]
fn all_of_it_is_in_the_encoding_in_which_it_came() {
    on_both(|connect| {
        let mut client = connect();
        client.query(TABLES).lines();
        let sql = format!(
            "SET client_encoding = 'LATIN1'; INSERT INTO first VALUES ('Müller'); {FINDS_NO_ROW}"
        );
        assert_eq!(client.query(&sql).lines(), ["SET", "INSERT 0 1", "UPDATE 0"]);
        assert_eq!(connect().query("TABLE first").lines(), ["(Müller)", "SELECT 1"]);
    });
}
