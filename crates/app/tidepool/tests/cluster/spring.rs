//! The service in `examples/spring`, under load and behind the shipped HAProxy file.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use tidepool_testbed::{Background, Cluster, Ports, eventually, repository, rows, succeed};

use crate::clients::client;
use crate::operating::start_haproxy;
use crate::start;

const CUSTOMERS: usize = 8;
const NODES: [&str; 3] = ["node0", "node1", "node2"];

struct Bank {
    _processes: [Background; 2],
    cluster: Cluster,
    ports: [Ports; 2],
    paid: AtomicUsize,
    failed: AtomicUsize,
}

impl Bank {
    fn open(patience: &str) -> Bank {
        let (cluster, ports) = (start("--nodes 3"), [(); 2].map(|()| Ports::reserve()));
        succeed(&mut client(&cluster, "psql -X -f psql/ledger.sql"));
        let haproxy = start_haproxy(&cluster, &ports[0], |config| config);
        let (classes, sources) =
            (cluster.scratch().join("classes"), repository("examples/spring/src/main"));
        let (jars, resources) =
            (repository("target/clients/jars/spring/*"), sources.join("resources"));
        let path = std::env::join_paths([&classes, &resources, &jars]).unwrap();
        let files = sources.join("java/bank").read_dir().unwrap().map(|it| it.unwrap().path());
        succeed(
            client(&cluster, "javac -parameters -cp")
                .arg(&path)
                .arg("-d")
                .arg(&classes)
                .args(files),
        );
        let service = Background::start(
            client(&cluster, "java -Xmx256m -XX:TieredStopAtLevel=1 -cp")
                .arg(&path)
                .args([
                    "bank.Payments",
                    "--server.address=127.0.0.1",
                    "--logging.threshold.console=OFF",
                ])
                .arg(format!(
                    "--logging.file.name={}",
                    cluster.scratch().join("service.log").display()
                ))
                .args([
                    format!("--server.port={}", ports[1].first),
                    format!("--bank.patience={patience}"),
                ])
                .env("DATABASE_URL", format!("postgresql://127.0.0.1:{}/tidepool", ports[0].first)),
        );
        let (paid, failed) = Default::default();
        let bank = Bank { _processes: [service, haproxy], cluster, ports, paid, failed };
        eventually("the service listens", || {
            TcpStream::connect(("127.0.0.1", bank.ports[1].first)).is_ok()
        });
        bank
    }

    /// Returns HTTP's status.
    fn pay(&self, key: u128, source: usize, destination: usize, amount: &str) -> String {
        let key = format!("00000000-0000-0000-0000-{:012x}", key & 0xffff_ffff_ffff);
        let body =
            format!(r#"{{"source": {source}, "destination": {destination}, "amount": {amount}}}"#);
        let head = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
        let mut stream = TcpStream::connect(("127.0.0.1", self.ports[1].first)).unwrap();
        stream
            .write_all(format!("PUT /transfers/{key} HTTP/1.0\r\n{head}\r\n\r\n{body}").as_bytes())
            .unwrap();
        std::io::read_to_string(stream).unwrap().split(' ').nth(1).unwrap().to_owned()
    }

    /// Expects each payment to succeed, and to be posted once.
    fn pays_through(&self, faults: impl FnOnce() + Send) {
        let is_over = AtomicBool::new(false);
        std::thread::scope(|scope| {
            for _ in 0..CUSTOMERS {
                scope.spawn(|| {
                    while !is_over.load(Relaxed) {
                        let (source, step) = (rand::random_range(0..10), rand::random_range(1..10));
                        let status =
                            self.pay(rand::random(), 1 + source, 1 + (source + step) % 10, "0.01");
                        if status == "200" { &self.paid } else { &self.failed }
                            .fetch_add(1, Relaxed);
                        std::thread::sleep(std::time::Duration::from_millis(10));
                    }
                });
            }
            let outcome = scope.spawn(faults).join();
            is_over.store(true, Relaxed);
            outcome.unwrap();
        });
        assert_eq!(self.failed.load(Relaxed), 0, "{}", self.log());
        let books = "SELECT count(*) - 1 FROM transfers UNION ALL
            SELECT count(*) FROM accounts WHERE balance <> 1000
                + (SELECT sum(amount) FROM transfers WHERE destination = accounts.id)
                - (SELECT sum(amount) FROM transfers WHERE source = accounts.id)";
        assert_eq!(
            rows(&mut self.cluster.connect(2), books),
            [&self.paid.load(Relaxed).to_string(), "0"]
        );
    }

    fn goes_on(&self) {
        let enough = self.paid.load(Relaxed) + 100;
        eventually("payments go on", || self.paid.load(Relaxed) >= enough);
    }

    fn log(&self) -> String {
        std::fs::read_to_string(self.cluster.scratch().join("service.log")).unwrap()
    }
}

#[test]
fn three_rolling_restarts_fail_no_payment_though_none_is_retried() {
    let bank = Bank::open("0s");
    bank.pays_through(|| {
        for name in NODES.repeat(3) {
            bank.goes_on();
            bank.cluster.terminate(name);
            bank.cluster.restart(name);
            bank.cluster.wait_until_ready(name);
        }
        bank.goes_on();
    });
    assert!(bank.log().contains("marked as broken"), "no busy connection was retired");
}

#[test]
fn its_retries_carry_payments_past_a_dead_node_and_a_frozen_one() {
    let bank = Bank::open("60s");
    bank.pays_through(|| {
        bank.goes_on();
        bank.cluster.kill("node0");
        bank.goes_on();
        bank.cluster.pause("node1");
        bank.goes_on();
    });
    assert!(
        bank.log().contains("overridden by rollback exception"),
        "no connection broke in mid-payment"
    );

    let statuses = [
        (1, 1, "5"),
        (1, 2, "0.005"),
        (1, 2, "5000"),
        (1, 11, "5"),
        (1, 2, "5"),
        (1, 2, "5.00"),
        (1, 2, "6"),
    ]
    .map(|(source, destination, amount)| bank.pay(1, source, destination, amount));
    assert_eq!(statuses, ["422", "422", "422", "404", "200", "200", "409"]);
}
