//! Parameters that get a domain, or a row that has one, from their first use.

use tidepool_testbed::RawClient;

use crate::server::on_both;

const SCHEMA: &str = "CREATE TABLE limits (most numeric); INSERT INTO limits VALUES (100);
    CREATE FUNCTION most() RETURNS numeric LANGUAGE sql STABLE AS 'TABLE limits';
    CREATE DOMAIN eur AS numeric(12, 2) CHECK (VALUE > 0) CHECK (VALUE < most());
    CREATE TABLE orders (account int, amount eur);
    CREATE FUNCTION same(eur) RETURNS numeric LANGUAGE sql AS 'SELECT $1';
    CREATE FUNCTION amount_of(orders) RETURNS numeric LANGUAGE sql AS 'SELECT $1.amount'";

fn run(client: &mut RawClient, statement: &str, argument: &str) -> String {
    client.bind("", statement, &[argument]).execute("", 0).sync().lines().remove(0)
}

#[test]
fn all_uses_of_a_parameter_see_it_as_its_domain_has_rounded_it() {
    on_both(|connect| {
        let mut client = connect();
        client.query(SCHEMA).lines();
        for (name, sql) in [
            ("cast", "SELECT $1::eur, $1 + 0"),
            ("call", "SELECT same($1), $1 + 0"),
            ("insert", "INSERT INTO orders VALUES (1, $1) RETURNING amount, $1 + 0"),
            ("field", "SELECT (ROW(1, $1)::orders).amount, $1 + 0"),
            (
                "update",
                "WITH o AS (UPDATE orders SET amount = $1 RETURNING *) SELECT amount, $1 + 0 FROM o",
            ),
        ] {
            client.parse(name, sql).sync().lines();
            assert_eq!(run(&mut client, name, "0.125"), "(0.13, 0.13)", "{sql}");
            client.query("CREATE INDEX ON orders (account)").lines();
            assert_eq!(run(&mut client, name, "0.125"), "(0.13, 0.13)", "{sql}, after DDL");
            let answer = client.query(&format!("EXECUTE \"{name}\"(0.125)")).lines();
            assert_eq!(answer[0], "(0.13, 0.13)", "{sql}, by EXECUTE");
        }
    });
}

#[test]
fn a_row_is_checked_however_often_its_statement_has_been_bound() {
    on_both(|connect| {
        let mut client = connect();
        client.query(SCHEMA).lines();
        client.parse("inferred", "SELECT amount_of($1)").sync().lines();
        client.query("PREPARE declared(orders) AS SELECT amount_of($1)").lines();
        client.query("CREATE INDEX ON orders (account)").lines();
        for name in ["inferred", "declared"] {
            assert_eq!(run(&mut client, name, "(1,5)"), "(5.00)");
            for row in ["(1,-500)", "(1,500)"] {
                let answer = run(&mut client, name, row);
                assert!(answer.contains("23514"), "{name} of {row}: {answer}");
            }
        }
    });
}

#[test]
fn a_row_in_binary_names_the_domain_of_its_field() {
    on_both(|connect| {
        let mut client = connect();
        let schema =
            "CREATE DOMAIN cents AS int; CREATE TABLE t (n cents); INSERT INTO t VALUES (5);
            SELECT 'cents'::regtype::oid";
        let oid: u32 = client.query(schema).lines()[3].trim_matches(['(', ')']).parse().unwrap();
        let in_binary = b"\0\0\0\0\0\0\0\x01\0\x01";
        let answers = client
            .parse("", "SELECT t FROM t")
            .message(b'B', in_binary)
            .execute("", 0)
            .sync()
            .exchange();
        let (_, row) = answers.iter().find(|it| it.0 == b'D').unwrap();
        assert_eq!(row[6..], [1, oid, 4, 5].map(u32::to_be_bytes).concat());
    });
}
