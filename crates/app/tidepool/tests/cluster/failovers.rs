//! Ids, times and moments stay true through a change of paired sites.

use tidepool_testbed::{Background, Cluster, eventually, fail, rows, succeed};

use crate::archives::{followed, now, stop};
use crate::backups::files;
use crate::clock_order::shift_clock;
use crate::stores::{another_store, edit_manifest, set_flag};
use crate::switchovers::{PAYMENTS, Pair};
use crate::{start, words};

fn restore_at(pair: &Pair, heir: &Cluster, moment: &str) -> std::process::Command {
    pair.command_on(heir, &format!("restore --at {moment} --from"))
}

fn await_segments(pair: &Pair) {
    let count = || files(&files(&pair.archive)[0].join("log")).len();
    let before = count();
    eventually("two more are archived", || count() >= before + 3);
}

#[test]
fn a_restored_cluster_gives_no_id_that_a_later_term_gave() {
    let (pair, heir) = (Pair::small(), start("--nodes 1"));
    let [_first, second] = pair.tools();
    let pay = |site, id| {
        pair.run(
            site,
            &format!("INSERT INTO payments VALUES ({id}) RETURNING pg_current_xact_id()"),
        )
    };
    stop(second);
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    let _second = pair.tool(1);
    pay(1, 1);
    let third = start("--nodes 1");
    let mut standby = Background::start(&mut pair.command_on(&third, "standby --paired --from"));
    standby.output_line();
    pair.await_answer(1, PAYMENTS, &["1".into()]);
    await_segments(&pair);
    let moment = now();
    await_segments(&pair);
    succeed(&mut pair.command_on(&third, "promote --accept-loss --from"));
    let lacked = rows(&mut third.connect(0), "SELECT pg_current_xact_id()").remove(0);
    succeed(&mut restore_at(&pair, &heir, &moment));
    let status = format!("SELECT pg_current_xact_id() > '{lacked}', pg_xact_status('{lacked}')");
    assert_eq!(rows(&mut heir.connect(0), &status), ["t|aborted"]);
}

#[test]
fn a_failover_keeps_sequences_within_their_columns_and_names_the_short_ones() {
    let pair = Pair::small();
    pair.run(
        0,
        "CREATE SEQUENCE owned; CREATE SEQUENCE used; CREATE SEQUENCE falling INCREMENT -1;
         CREATE TABLE receipts (a numeric(7), b smallint DEFAULT nextval('used'), c smallint DEFAULT nextval('falling'), d smallserial);
         ALTER SEQUENCE owned OWNED BY receipts.a",
    );
    drop(pair.tools());
    let promoted = pair.command(1, "promote --accept-loss --from").output().unwrap();
    let said = String::from_utf8(promoted.stderr).unwrap();
    assert!(promoted.status.success(), "{said}");
    pair.run(1, "INSERT INTO receipts VALUES (nextval('owned'))");
    for name in ["owned", "used", "falling", "receipts_d_seq"] {
        assert!(said.contains(&format!("the sequence {name} ")), "{said}");
    }
}

#[test]
fn a_failover_leaves_room_for_what_defaults_and_triggers_make_of_a_number() {
    // Each has the sequence and the table `$`, and room for that many digits.
    let schemas = [
        ("CREATE DOMAIN $_code AS numeric(4) DEFAULT nextval('$_id'); CREATE TABLE $ (id $_code)", 4),
        ("CREATE TABLE $ (id varchar(10) DEFAULT 'INV-' || nextval('$_id'))", 6),
        ("CREATE TABLE $ (id text DEFAULT 'INV-' || lpad(nextval('$_id')::text, 5, '0'))", 5),
        ("CREATE TABLE $ (id text DEFAULT to_char(nextval('$_id'), 'FM000000'))", 6),
        ("CREATE TABLE $ (id char(11) DEFAULT (to_char(now(), 'YYYY') || '-') || CAST(nextval('$_id') AS text))", 6),
        ("CREATE TABLE $ (id varchar(9) DEFAULT concat('AB', nextval('$_id'), '/X'))", 5),
        ("CREATE TABLE $ (id varchar(9) DEFAULT format('AB%s', nextval('$_id')))", 7),
        ("CREATE FUNCTION $_next() RETURNS text RETURN 'A-' || nextval('$_id'); CREATE TABLE $ (id varchar(7) DEFAULT $_next())", 5),
        ("CREATE TABLE $ (id varchar(8), year smallint); CREATE FUNCTION $_fill() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN IF new.id IS NULL THEN new.id := ''AB'' || nextval(''$_id''); END IF; RETURN new; END';
          CREATE TRIGGER fill BEFORE INSERT ON $ FOR EACH ROW EXECUTE FUNCTION $_fill()", 6),
        ("CREATE TABLE $ (id bigint DEFAULT nextval('$_id') CHECK (id BETWEEN 1 AND 99999))", 5),
        ("CREATE TABLE $ (id int DEFAULT nextval('$_id') CHECK (id > 0 AND id <= 9999))", 4),
        ("CREATE TABLE $ (id numeric DEFAULT nextval('$_id') UNIQUE); CREATE TABLE $_lines (id numeric(6) REFERENCES $ (id))", 6),
    ];
    let (pair, named) =
        (Pair::small(), |sql: &str, at: usize| sql.replace('$', &format!("bills{at}")));
    for (at, (schema, _)) in schemas.iter().enumerate() {
        pair.run(0, &named(&format!("CREATE SEQUENCE $_id; {schema}"), at));
    }
    drop(pair.tools());
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    for (at, (schema, digits)) in schemas.into_iter().enumerate() {
        let skipped = (10_u64.pow(digits) - 2) / 16;
        let next =
            pair.run(1, &named("INSERT INTO $ DEFAULT VALUES; SELECT last_value FROM $_id", at));
        assert_eq!(next, [(skipped + 2).to_string()], "{schema}");
    }
}

#[test]
fn no_time_goes_back_at_a_switchover() {
    let pair = Pair::small();
    let _node = shift_clock(&pair.sites[0], 0, "+4.5");
    let _tools = pair.tools();
    let mut teller = pair.sites[0].connect(0);
    let is_ahead = format!("SELECT clock_timestamp() > '{}'::timestamptz + '4 s'", now());
    assert_eq!(rows(&mut teller, &is_ahead), ["t"]);
    rows(&mut teller, "CREATE TABLE entries (at timestamptz)");
    let book = "INSERT INTO entries VALUES (clock_timestamp())";
    let booking = std::thread::spawn(move || while teller.batch_execute(book).is_ok() {});
    pair.switch_to(1);
    booking.join().unwrap();
    assert_eq!(pair.run(1, "SELECT clock_timestamp() > max(at) FROM entries"), ["t"]);
}

#[test]
fn a_moment_that_a_failover_lost_is_not_restored() {
    let (pair, heir) = (Pair::small(), start("--nodes 1"));
    // Skipping their values keeps the new site closed while it notes its first moments.
    pair.run(0, &String::from_iter((0..1000).map(|it| format!("CREATE SEQUENCE other{it};"))));
    drop(pair.tools());
    pair.run(0, "INSERT INTO payments VALUES (1); SELECT pg_sleep(1)");
    let moment = now();
    succeed(&mut pair.command(1, "promote --accept-loss --from"));
    let mut backup = pair.tool(1);
    backup.output_line();
    stop(backup);
    assert!(fail(&mut restore_at(&pair, &heir, &moment)).contains("noted no moment"));
}

#[test]
fn a_former_primary_does_not_say_that_no_site_writes() {
    let pair = Pair::small();
    let _tools = pair.tools();
    succeed(&mut pair.command(0, "step-down"));
    assert!(!succeed(&mut pair.command(0, "step-down")).contains("No site takes writes"));
    succeed(&mut pair.command(1, "promote --from"));
    pair.run(1, "INSERT INTO payments VALUES (1)");
    pair.await_answer(0, PAYMENTS, &["1".into()]);
    eventually("it refuses", || {
        let said = pair.command(0, "step-down").output().unwrap().stderr;
        String::from_utf8_lossy(&said).contains("it is the standby")
    });
}

#[test]
fn the_services_variable_does_not_end_a_delay() {
    let pair = Pair::small();
    pair.run(0, "INSERT INTO payments VALUES (1)");
    let backup = followed(&pair.sites[0], &pair.archive);
    let mut standby = Background::start(&mut pair.command(1, "standby --delay 1h --from"));
    standby.output_line();
    pair.run(0, "DELETE FROM payments");
    [backup, standby].into_iter().for_each(stop);
    let mut promote = pair.sites[1].tidepool(&words("promote"));
    assert!(fail(promote.env("TIDEPOOL_RESTORE_FROM", &pair.archive)).contains("has a delay"));
    succeed(promote.env_remove("TIDEPOOL_RESTORE_FROM"));
    assert_eq!(pair.run(1, PAYMENTS), ["1"]);
}

#[test]
fn a_site_is_no_copy_once_the_machines_of_its_former_stores_serve_another_cluster() {
    let pair = Pair::small();
    let site = &pair.sites[0];
    drop(pair.tools());
    let former = ["store0", "store1", "store2"].map(|name| site.process(name));
    edit_manifest(site, |manifest| {
        manifest.shape.stores = 6;
        let all = manifest.shape.store_addresses();
        manifest.processes.extend((3..6).map(|offset| another_store(&former[0], offset, &all)));
    });
    let present = ["store3", "store4", "store5"].map(|name| {
        site.restart(name);
        site.process(name).listen
    });
    succeed(&mut pair.command(0, "add-stores"));
    let secret = site.scratch().join("other secret");
    std::fs::copy(site.dir().join("secret"), &secret).unwrap();
    std::fs::write(&secret, "o".repeat(32)).unwrap();
    for store in &former {
        succeed(pair.command(0, "remove-store").arg(&store.listen));
    }
    let _strangers = former.map(|mut store| {
        store.find().into_iter().for_each(|_| site.kill(&store.name));
        site.wipe(&store.name);
        set_flag(&mut store, "--secret-file", secret.to_str().unwrap());
        let stranger = Background::start(site.command(&store.argv[0]).args(&store.argv[1..]));
        eventually("it listens", || std::net::TcpStream::connect(&store.listen).is_ok());
        stranger
    });
    let mut backup = pair.command(0, "backup --follow --paired --to");
    backup.args(["--stores", &present.join(","), "--secret-file"]).arg(site.dir().join("secret"));
    Background::start(&mut backup).output_line();
}
