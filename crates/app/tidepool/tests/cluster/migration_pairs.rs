//! Each migration of `migration_pairs.txt` meets each use on another node, in each form and in both orders.
//!
//! The answers and the tables must be those of one after the other. CI plays a part; `ALL_PAIRS=1` plays all.

use std::time::Duration;

use tidepool_testbed::{Cluster, RawClient, eventually, succeed};

use crate::greedy_clients::raw;

/// A prime, so that it falls on all migrations, uses and forms.
const STRIDE: usize = 37;
const CONTENTS: &str = "CREATE FUNCTION public.contents() RETURNS SETOF text LANGUAGE plpgsql AS $$
    DECLARE it regclass;
    BEGIN
        FOR it IN SELECT oid FROM pg_class WHERE relkind = 'r' AND relnamespace = 'bank'::regnamespace ORDER BY relname LOOP
            RETURN QUERY EXECUTE format('SELECT %1$L || it::text FROM %1$s it ORDER BY 1', it);
            ASSERT tidepool_check_table(it) IS NULL;
        END LOOP;
    END $$";

#[derive(Clone, Copy, Debug)]
enum Form {
    Simple,
    Unnamed,
    Named,
    /// It has been planned in an earlier call.
    InFunction,
    /// The snapshot is older than the migration's commit, if it has to wait.
    RepeatableRead,
}

#[derive(Clone, Copy, Debug)]
struct Pair {
    migration: &'static str,
    statement: &'static str,
    form: Form,
}

const MIGRATOR: usize = 0;
const USER: usize = 1;

/// The answers of both, and the tables' contents.
type Outcome = [Vec<String>; 3];

struct Stage {
    schema: String,
    actors: [RawClient; 2],
    observer: RawClient,
}

impl Stage {
    fn on(cluster: &Cluster, schema: &[&str]) -> Stage {
        let [migrator, user, mut observer] = [0, 1, 0].map(|node| {
            let mut client = raw(cluster, node);
            client.query("SET search_path = bank; SET client_min_messages = error").lines();
            client
        });
        observer.query(CONTENTS).lines();
        Stage { schema: schema.join(";"), actors: [migrator, user], observer }
    }

    fn reset(&mut self, pair: Pair) {
        let user = &mut self.actors[USER];
        let mut answers = user.query(&format!("DEALLOCATE ALL; {}", self.schema)).lines();
        match pair.form {
            Form::Named => answers.extend(user.parse("use", pair.statement).sync().lines()),
            Form::InFunction => {
                let body = match pair.statement {
                    it if it.starts_with("SELECT") || it.contains("RETURNING") => {
                        format!("FOR r IN {it} LOOP RETURN NEXT r::text; END LOOP")
                    }
                    it => format!("{it}; RETURN NEXT found::text"),
                };
                let function = format!(
                    "CREATE FUNCTION use(int) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN {body}; END $$"
                );
                answers.extend(user.query(&function).lines());
                answers.extend(user.query("BEGIN; SELECT use(2); ROLLBACK").lines());
            }
            Form::Simple | Form::Unnamed | Form::RepeatableRead => {}
        }
        assert!(!has_error(&answers, ""), "{pair:?}: {answers:?}");
    }

    /// Returns once the request is answered or waits for a lock. Its transaction stays open.
    fn start(&mut self, who: usize, pair: Pair) {
        let (actor, simple) = (&mut self.actors[who], pair.statement.replace("$1", "2"));
        actor.query("BEGIN").lines();
        match pair.form {
            _ if who == MIGRATOR => actor.query(pair.migration),
            Form::Simple => actor.query(&simple),
            Form::Unnamed => {
                actor.parse("", pair.statement).bind("", "", &["2"]).execute("", 0).sync()
            }
            Form::Named => actor.bind("", "use", &["2"]).execute("", 0).sync(),
            Form::InFunction => actor.query("SELECT use(2)"),
            Form::RepeatableRead => {
                actor.query("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT").lines();
                actor.query(&simple)
            }
        }
        .send();
        let waits =
            format!("SELECT FROM pg_locks WHERE NOT granted AND pid = {}", actor.process_id());
        eventually("it is answered or waits", || {
            !actor.is_silent_for(Duration::from_millis(20))
                || self.observer.query(&waits).lines() != ["SELECT 0"]
        });
    }

    fn finish(&mut self, who: usize) -> Vec<String> {
        let answers = self.actors[who].lines();
        let end = self.actors[who].query("COMMIT").lines();
        let all = [answers, end].concat();
        all.iter().find(|it| it.starts_with("ERROR")).map_or(all.clone(), |it| vec![it.clone()])
    }

    fn play(&mut self, pair: Pair, first: usize, overlaps: bool) -> Outcome {
        self.reset(pair);
        let (order, mut outcome) = ([first, 1 - first], Outcome::default());
        if overlaps {
            order.iter().for_each(|&who| self.start(who, pair));
            order.iter().for_each(|&who| outcome[who] = self.finish(who));
        }
        for who in order {
            let may_retry = who == USER && matches!(pair.form, Form::RepeatableRead);
            if !overlaps || may_retry && has_error(&outcome[who], "40001") {
                self.start(who, pair);
                outcome[who] = self.finish(who);
            }
        }
        outcome[2] = self.observer.query("SELECT public.contents()").lines();
        assert!(!has_error(&outcome[2], ""), "{pair:?}: {outcome:?}");
        outcome
    }

    fn find_anomalies(&mut self, pair: Pair) -> Vec<String> {
        let serial = [MIGRATOR, USER].map(|first| self.play(pair, first, false));
        let outcomes = [MIGRATOR, USER].map(|first| (first, self.play(pair, first, true)));
        let anomalies = outcomes.into_iter().filter(|it| !serial.contains(&it.1));
        Vec::from_iter(anomalies.map(|(first, outcome)| {
            let leader = ["migration", "use"][first];
            format!("{pair:?}, the {leader} first:\n  {outcome:?}, and not\n  {:?}", serial[first])
        }))
    }
}

fn has_error(answers: &[String], state: &str) -> bool {
    answers.iter().any(|it| it.strip_prefix("ERROR ").is_some_and(|it| it.starts_with(state)))
}

#[test]
fn a_migration_and_a_use_come_out_as_one_after_the_other() {
    let parts = include_str!("migration_pairs.txt").split("\n\n");
    let parts = parts.map(|it| Vec::from_iter(it.lines().filter(|it| !it.starts_with("--"))));
    let [schema, migrations, uses] = &Vec::from_iter(parts)[..] else {
        panic!("it has three parts")
    };
    let forms = [Form::Simple, Form::Unnamed, Form::Named, Form::InFunction, Form::RepeatableRead];
    let pairs = migrations.iter().flat_map(|&migration| {
        uses.iter()
            .flat_map(move |&statement| forms.map(|form| Pair { migration, statement, form }))
    });
    // As in PostgreSQL, an older snapshot finds a table empty that was truncated or replaced, and filled.
    let pairs = pairs.filter(|it| {
        !(matches!(it.form, Form::RepeatableRead) && it.migration.contains("INSERT INTO"))
    });
    let (stride, lanes) =
        if std::env::var_os("ALL_PAIRS").is_some() { (1, 8) } else { (STRIDE, 2) };
    let lane = |number: usize| {
        let cluster = crate::start("--nodes 2 --threads 1");
        let mut stage = Stage::on(&cluster, schema);
        let own = pairs.clone().step_by(stride).skip(number).step_by(lanes);
        let anomalies =
            own.flat_map(|it| stage.find_anomalies(it)).inspect(|it| eprintln!("{it}")).count();
        succeed(&mut cluster.tidepool(&["check"]));
        anomalies
    };
    let anomalies: usize = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..lanes).map(|it| scope.spawn(move || lane(it))));
        threads.into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert_eq!(anomalies, 0);
}
