//! What the random transactions say. No statement's outcome depends on the order of its rows.

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

pub const SCHEMA: &str = "
    CREATE TABLE accounts (
        id int PRIMARY KEY, iban text UNIQUE, branch int, balance int CHECK (balance < 100000));
    CREATE INDEX ON accounts (branch);
    CREATE INDEX ON accounts (balance);
    CREATE TABLE entries (
        id int PRIMARY KEY, amount int,
        account int REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE INDEX ON entries (account);
    CREATE TABLE notes (line int, body text);
    CREATE INDEX ON notes (line);
    CREATE TABLE seats (id int PRIMARY KEY, seat int, EXCLUDE (seat WITH =));
    CREATE TABLE gauge (id int PRIMARY KEY, level int);
    INSERT INTO accounts SELECT id, 'i' || id, id % 7, 100 FROM generate_series(1, 100) id;
    INSERT INTO entries SELECT id, 1, id * 3 FROM generate_series(1, 30) id;
    INSERT INTO gauge VALUES (1, 0);
    CREATE FUNCTION lowest_level() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE lowest int := 0; found_now int;
        BEGIN
            FOR turn IN 1..20 LOOP
                SELECT level INTO found_now FROM gauge WHERE id = 1;
                lowest := least(lowest, found_now);
            END LOOP;
            RETURN lowest;
        END $$";

pub const TABLES: [&str; 4] = ["accounts", "entries", "notes", "seats"];

const WRITES: &[&str] = &[
    "UPDATE accounts SET balance = balance + <small> WHERE <rows>",
    "UPDATE accounts SET balance = balance + <small> WHERE <rows>",
    "UPDATE accounts SET balance = balance - 1",
    "UPDATE accounts SET branch = (branch + 1) % 7 WHERE <rows>",
    "UPDATE accounts SET id = id WHERE <rows>",
    "UPDATE accounts SET iban = '<fresh>-' || id WHERE <rows>",
    "UPDATE accounts SET iban = NULL WHERE <rows>",
    "UPDATE accounts SET iban = 'i<id>' WHERE id = <id>",
    "UPDATE accounts SET id = <id> WHERE id = <id>",
    "UPDATE accounts SET balance = balance + 100000 * (id / <id>) WHERE <rows>",
    "DELETE FROM accounts WHERE <rows>",
    "INSERT INTO accounts VALUES (<id>, 'i<id>', <small>, 100)",
    "INSERT INTO accounts SELECT id, 'i' || id, id % 7, 50 FROM <ids> ON CONFLICT DO NOTHING",
    "INSERT INTO accounts SELECT id, NULL, 3, 60 FROM <ids>
        ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1",
    "MERGE INTO accounts USING (SELECT id AS key FROM <ids>) given ON id = key
        WHEN MATCHED AND branch = <small> THEN DELETE WHEN MATCHED THEN UPDATE SET branch = 1
        WHEN NOT MATCHED THEN INSERT VALUES (key, NULL, 2, 70)",
    "INSERT INTO entries SELECT <fresh> * 1000 + id, balance, id FROM accounts WHERE <rows>",
    "INSERT INTO entries VALUES (<fresh> * 1000, 1, <id>)",
    "UPDATE entries SET amount = amount + 1 WHERE account <= <id>",
    "UPDATE entries SET account = <id> WHERE account = <id>",
    "DELETE FROM entries WHERE account >= <id>",
    "INSERT INTO notes SELECT id, repeat('x', <id> * 3) FROM <ids>",
    "UPDATE notes SET line = line + 1, body = left(body, 9) WHERE line <= <id>",
    "DELETE FROM notes WHERE line >= <id>",
    "INSERT INTO seats VALUES (<small>, nullif(<small>, 1))",
    "DELETE FROM seats WHERE seat = <small>",
    "UPDATE gauge SET level = -1",
];

const LOCKS: &[&str] = &[
    "SELECT * FROM accounts WHERE <rows> ORDER BY id FOR <strength> <policy>",
    "SELECT id FROM accounts WHERE branch = <small> ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED",
];

const READS: &[&str] = &[
    "SELECT * FROM accounts WHERE <rows> ORDER BY id",
    "SELECT id, balance FROM accounts ORDER BY id DESC LIMIT <id>",
    "SELECT branch, count(*) FROM accounts WHERE branch >= <small> GROUP BY 1 ORDER BY 1",
    "SELECT count(*), sum(balance) FROM accounts",
];

/// Of the tables whose locks no one else holds for long.
const OTHER_READS: &[&str] = &[
    "SELECT count(*), sum(amount), sum(branch) FROM entries JOIN accounts a ON a.id = account",
    "SELECT count(*), sum(length(body)) FROM notes WHERE line <= <id>",
];

const BULK_STEPS: &[&str] = &[
    "CREATE INDEX extra ON accounts (balance, branch)",
    "DROP INDEX IF EXISTS extra",
    "REINDEX TABLE accounts",
    "TRUNCATE notes",
    "ALTER TABLE notes ALTER body TYPE text USING left(body, 20)",
    "ALTER TABLE entries ADD CHECK (amount < 1000000)",
    "CREATE TEMP TABLE frozen AS TABLE accounts; SELECT sum(balance) FROM frozen; DROP TABLE frozen",
];

pub struct Statements {
    pub random: SmallRng,
    fresh: u32,
}

impl Statements {
    pub fn new(random: SmallRng) -> Statements {
        Statements { random, fresh: 0 }
    }

    pub fn write(&mut self) -> String {
        self.any_of(WRITES)
    }

    /// Moves the entries of all accounts in an index, and can't fail.
    pub fn rewrite(&mut self) -> String {
        self.fill("UPDATE accounts SET branch = (branch + <small>) % 7")
    }

    pub fn lock(&mut self) -> String {
        self.any_of(LOCKS)
    }

    pub fn read_of_accounts(&mut self) -> String {
        self.any_of(READS)
    }

    pub fn read(&mut self) -> String {
        self.any_of(&[READS, OTHER_READS].concat())
    }

    pub fn bulk_step(&mut self) -> String {
        self.any_of(BULK_STEPS)
    }

    /// A COPY, and its input.
    pub fn copy(&mut self) -> (String, String) {
        let (table, line) = *[("notes", "<id>\tcopied"), ("entries", "<fresh>001\t1\t<small>")]
            .choose(&mut self.random)
            .unwrap();
        let lines = (0..self.random.random_range(1..40)).map(|_| self.fill(line) + "\n");
        (format!("COPY {table} FROM STDIN"), lines.collect())
    }

    /// A block of PL/pgSQL with others inside it, any of which may be given up.
    pub fn block(&mut self, depth: u32) -> String {
        let mut body = String::new();
        for _ in 0..self.random.random_range(1..=3) {
            body += &match self.random.random_range(0..6) {
                0..=1 if depth > 0 => self.block(depth - 1),
                2 => self.lock().replacen("SELECT", "PERFORM", 1),
                _ => self.write(),
            };
            body += "; ";
        }
        let ending = if self.random.random_bool(0.6) { "RAISE 'given up';" } else { "" };
        let handler = "WHEN integrity_constraint_violation OR raise_exception THEN NULL";
        format!("BEGIN {body} {ending} EXCEPTION {handler}; END")
    }

    fn any_of(&mut self, forms: &[&str]) -> String {
        let form = forms.choose(&mut self.random).unwrap();
        self.fill(form)
    }

    pub fn fill(&mut self, form: &str) -> String {
        let mut text = form.to_owned();
        let holes = ["<rows>", "<ids>", "<id>", "<small>", "<fresh>", "<strength>", "<policy>"];
        for hole in holes {
            while text.contains(hole) {
                text = text.replacen(hole, &self.filling(hole), 1);
            }
        }
        text
    }

    fn filling(&mut self, hole: &str) -> String {
        let (id, more) = (self.random.random_range(1..=100), self.random.random_range(0..60));
        let choices: &[&str] = match hole {
            "<id>" => &[&id.to_string()],
            "<small>" => &[&(1 + id % 6).to_string()],
            "<fresh>" => {
                self.fresh += 1;
                &[&self.fresh.to_string()]
            }
            "<ids>" => &[&format!("generate_series({id}, {}) id", id + more)],
            "<strength>" => &["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"],
            "<policy>" => &["", "NOWAIT", "SKIP LOCKED"],
            _ => &[
                "id = <id>",
                "id IN (<id>, <id>, <id>)",
                "iban = 'i<id>'",
                "branch = <small>",
                &format!("id BETWEEN {id} AND {}", id + more),
                &format!("id BETWEEN {id} AND {}", id + more),
                "balance >= 100",
            ],
        };
        choices.choose(&mut self.random).unwrap().to_string()
    }
}
