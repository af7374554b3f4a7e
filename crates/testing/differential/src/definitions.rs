//! Random DDL under a schema that has every kind of stored definition.
//!
//! A few names serve for all columns, and a few for all tables, in two schemas and the temporary one.
//! So nearly every change offers some definition another meaning. After each, every definition is
//! asked for its answer, and every view is also restored from its printed form.

use std::io;

use rand::prelude::*;

use crate::{Pair, Protocol};

const COLUMNS: [&str; 6] = ["x", "y", "z", "k", "p", "t"];
const TABLES: [&str; 3] = ["t", "u", "w"];
const LABELS: [&str; 4] = ["low", "mid", "high", "top"];
const STEPS_IN_A_ROUND: usize = 30;

/// A table or view, as PostgreSQL has it now.
#[derive(Clone)]
struct Relation {
    schema: String,
    name: String,
    /// Those of integers.
    columns: Vec<String>,
    is_table: bool,
    has_level: bool,
}

impl Relation {
    fn full_name(&self) -> String {
        format!("{}.{}", self.schema, self.name)
    }
}

struct Round<'a> {
    pair: &'a mut Pair,
    random: &'a mut StdRng,
    /// Of the role, and the start of the names of the schemas that change.
    prefix: String,
    relations: Vec<Relation>,
    /// The statements that ask each definition for its answer.
    probes: Vec<String>,
    history: Vec<String>,
}

impl Pair {
    pub(crate) fn run_definitions(&mut self, steps: usize, random: &mut StdRng) -> io::Result<()> {
        let prefix = format!("{}_", self.schema);
        self.on_both(&format!("CREATE ROLE {prefix}; GRANT pg_read_all_data TO {prefix}"))?;
        for _ in 0..steps.div_ceil(STEPS_IN_A_ROUND) {
            let (relations, probes, history) = Default::default();
            let prefix = prefix.clone();
            Round { pair: self, random, prefix, relations, probes, history }.play()?;
        }
        Ok(())
    }
}

impl Round<'_> {
    fn play(&mut self) -> io::Result<()> {
        let (home, prefix) = (self.pair.schema.clone(), self.prefix.clone());
        self.pair.on_both(&format!(
            "DISCARD TEMP; DROP SCHEMA IF EXISTS {home}, {prefix}a, {prefix}b, {prefix}c CASCADE;
             CREATE SCHEMA {home}; CREATE SCHEMA {prefix}a; CREATE SCHEMA {prefix}b;
             CREATE TYPE {home}.level AS ENUM ('low', 'mid', 'high');
             CREATE FUNCTION {prefix}a.f(int) RETURNS int IMMUTABLE RETURN $1 + 1;
             CREATE FUNCTION {prefix}b.f(int) RETURNS int IMMUTABLE RETURN $1 + 2;
             SET search_path = {prefix}a, {prefix}b, {home}"
        ))?;
        for name in ["a.t", "b.t", "a.u", "b.w"] {
            let table = self.new_table(&format!("{prefix}{name}"));
            self.run(&table)?;
        }
        let differences = self.pair.report.differences.len();
        for step in 0..STEPS_IN_A_ROUND {
            self.look()?;
            if self.relations.is_empty() {
                break;
            } else if step < STEPS_IN_A_ROUND / 3 || self.random.random_bool(0.2) {
                let (definition, probes) = self.definition(&format!("{home}.d{step}"));
                let is_made = self.run(&definition)?;
                self.probes.extend(probes.into_iter().filter(|_| is_made));
                continue;
            }
            let change = self.change();
            if self.run(&change)? {
                self.probe()?;
            }
            if let Some(first) = self.pair.report.differences.get_mut(differences) {
                first.push_str(&format!("\n  after: {};", self.history.join(";\n    ")));
                break;
            }
        }
        Ok(())
    }

    /// Whether it succeeded.
    fn run(&mut self, sql: &str) -> io::Result<bool> {
        let has_succeeded = self.pair.compare_outcome(sql)?;
        self.history.extend(has_succeeded.then(|| sql.to_owned()));
        Ok(has_succeeded)
    }

    fn look(&mut self) -> io::Result<()> {
        let rows = self.pair.postgres.rows(&format!(
            "SELECT replace(nspname, pg_my_temp_schema()::regnamespace::text, 'pg_temp'), relname,
               relkind, string_agg(attname, ' ' ORDER BY attnum) FILTER (WHERE atttypid = 23),
               bool_or(attname = 'level')
             FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
               JOIN pg_attribute ON attrelid = c.oid AND attnum > 0
             WHERE relkind IN ('r', 'v') AND (nspname LIKE '{}%' OR n.oid = pg_my_temp_schema())
             GROUP BY 1, 2, 3 ORDER BY 1, 2",
            self.pair.schema
        ))?;
        let relation = |row: &Vec<String>| Relation {
            schema: row[0].clone(),
            name: row[1].clone(),
            is_table: row[2] == "r",
            columns: row[3].split_whitespace().map(str::to_owned).collect(),
            has_level: row[4] == "t",
        };
        self.relations = rows.iter().map(relation).filter(|it| !it.columns.is_empty()).collect();
        Ok(())
    }

    fn probe(&mut self) -> io::Result<()> {
        self.look()?;
        let (mut probes, role) = (self.probes.clone(), self.prefix.clone());
        for table in self.relations.clone().iter().filter(|it| it.is_table) {
            let (name, column) = (table.full_name(), self.column_of(table));
            let value = self.random.random_range(0..4);
            probes.push(format!("SET LOCAL ROLE {role}; TABLE {name}"));
            probes.push(format!("INSERT INTO {name} ({column}) VALUES ({value}) RETURNING *"));
            probes.push(format!("UPDATE {name} SET {column} = {value} RETURNING *"));
        }
        for probe in probes {
            self.pair.compare_outcome(&format!("BEGIN; {probe}"))?;
            self.pair.on_both("ROLLBACK")?;
        }
        for view in self.relations.clone().iter().filter(|it| !it.is_table) {
            self.restore(&view.full_name())?;
        }
        Ok(())
    }

    /// PostgreSQL's own printed form is at times another view, so it is asked for the original.
    fn restore(&mut self, view: &str) -> io::Result<()> {
        let sql = format!(
            "DO $$ BEGIN EXECUTE 'CREATE TEMP VIEW restored AS ' || pg_get_viewdef('{view}'); END $$;
             TABLE restored"
        );
        self.pair.on_both("BEGIN")?;
        let ours = self.pair.tidepool.ask(&sql, Protocol::Simple)?;
        let theirs = self
            .pair
            .postgres
            .ask(&format!("DO $$ BEGIN END $$; TABLE {view}"), Protocol::Simple)?;
        self.pair.judge(&sql, ours, theirs);
        self.pair.on_both("ROLLBACK")
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(self.random).expect("there is a choice").clone()
    }

    fn relation(&mut self) -> Relation {
        self.pick(&self.relations.clone())
    }

    fn table(&mut self) -> Relation {
        let tables = self.relations.iter().filter(|it| it.is_table);
        tables.choose(self.random).unwrap_or(&self.relations[0]).clone()
    }

    fn column_of(&mut self, relation: &Relation) -> String {
        self.pick(&relation.columns)
    }

    /// With or without its schema, so that the path may find another.
    fn name_of(&mut self, relation: &Relation) -> String {
        let is_bare = self.random.random_bool(0.25);
        if is_bare { relation.name.clone() } else { relation.full_name() }
    }

    fn new_table(&mut self, name: &str) -> String {
        let columns = Vec::from_iter(COLUMNS[..4].sample(self.random, 3).copied()).join(" int, ");
        let row = |random: &mut StdRng| {
            let [a, b, c] = [(); 3].map(|()| random.random_range(0..4));
            format!("({a}, {b}, {c}, (enum_range(NULL::level))[{}])", random.random_range(1..4))
        };
        let rows = [(); 4].map(|()| row(self.random)).join(", ");
        format!(
            "CREATE TABLE {name} ({columns} int, level level); INSERT INTO {name} VALUES {rows}"
        )
    }

    /// Something of one of the relations in scope, or one of the `extra` names.
    fn value(&mut self, scope: &[Relation], extra: &[&str]) -> String {
        let relation = self.pick(scope);
        let (column, name) = (self.column_of(&relation), &relation.name);
        let is_unique = scope.iter().filter(|it| it.columns.contains(&column)).count() == 1;
        match self.random.random_range(0..10) {
            0 | 1 if !extra.is_empty() => self.pick(extra).to_owned(),
            2 if !relation.schema.is_empty() => format!("{}.{column}", relation.full_name()),
            3 => format!("f({name}.{column})"),
            4 => format!("({name}.*).{column}"),
            5.. if is_unique => column,
            _ => format!("{name}.{column}"),
        }
    }

    /// An item of FROM, and how the query sees it.
    fn item(&mut self, alias: &str) -> (String, Relation) {
        let mut relation = self.relation();
        let name = self.name_of(&relation);
        let text = match self.random.random_range(0..7) {
            0 => format!("{name} {alias}"),
            1 => format!("(SELECT * FROM {name}) {alias}"),
            2 => format!("{name} {alias} ({})", {
                relation.columns[0] = "q".to_owned();
                "q"
            }),
            3 => format!("unnest(ARRAY(SELECT r FROM {name} r)) {alias}"),
            _ => return (name, relation),
        };
        (text, Relation { schema: String::new(), name: alias.to_owned(), ..relation })
    }

    fn condition(&mut self, scope: &[Relation], extra: &[&str], depth: usize) -> String {
        let (left, right) = (self.value(scope, extra), self.value(scope, extra));
        let (relation, label) = (self.pick(scope), self.pick(&LABELS[..3]));
        match self.random.random_range(0..7) {
            0..3 if depth > 0 => {
                let (item, inner) = self.item(&format!("s{depth}"));
                let (own, scope) = (self.column_of(&inner), [scope, &[inner]].concat());
                let (outer, more) =
                    (self.value(&scope, extra), self.condition(&scope, extra, depth - 1));
                format!("EXISTS (SELECT FROM {item} WHERE {own} = {outer} AND {more})")
            }
            3 if relation.has_level => format!("{}.level <> '{label}'", relation.name),
            4 if relation.has_level => format!("{}.level = ANY ('{{low,{label}}}')", relation.name),
            _ => format!("{left} {} {right}", self.pick(&["<=", "<>", ">="])),
        }
    }

    /// Its first column is an integer.
    fn query(&mut self, extra: &[&str]) -> String {
        let ((left, one), (right, other)) = (self.item("l"), self.item("r"));
        let common = one.columns.iter().find(|it| other.columns.contains(it)).cloned();
        let (from, scope) = match (self.random.random_range(0..8), common) {
            (0, _) => (format!("{left}, {right}"), vec![one, other]),
            (1, _) => (format!("{left} NATURAL LEFT JOIN {right}"), vec![one, other]),
            (2, Some(key)) => (format!("{left} FULL JOIN {right} USING ({key})"), vec![one, other]),
            (3, _) => {
                let columns = Vec::from_iter((0..one.columns.len() + 2).map(|at| format!("c{at}")));
                let from = format!("({left} CROSS JOIN {right}) j ({})", columns.join(", "));
                let columns = vec![columns[0].clone(), columns[columns.len() - 1].clone()];
                let (schema, name) = (String::new(), "j".to_owned());
                (from, vec![Relation { schema, name, columns, is_table: false, has_level: false }])
            }
            _ => (left, vec![one]),
        };
        let [first, second] = [(); 2].map(|()| self.value(&scope, extra));
        let rest = format!("FROM {from} WHERE {}", self.condition(&scope, extra, 2));
        let alias = self.pick(&COLUMNS);
        match self.random.random_range(0..6) {
            0 => format!("SELECT {}.* {rest}", scope[0].name),
            1 => format!("SELECT {first} + 0 AS {alias}, count(*) {rest} GROUP BY {alias}"),
            2 => format!("WITH c AS (SELECT {first} {rest}) SELECT * FROM c"),
            3 => format!("SELECT {first} {rest} UNION ALL SELECT {second} {rest}"),
            _ => format!("SELECT {first}, {second} + 10 AS {alias} {rest}"),
        }
    }

    /// A statement that defines something, and those that show what it means.
    fn definition(&mut self, name: &str) -> (String, Vec<String>) {
        let table = self.table();
        let (own, column, scope) = (table.full_name(), self.column_of(&table), [table.clone()]);
        let member = name.rsplit('.').next().unwrap_or_default();

        let statement = match self.random.random_range(0..14) {
            0..4 => {
                let view = format!("CREATE VIEW {name} AS {}", self.query(&[]));
                return (view, vec![format!("TABLE {name}")]);
            }
            4 => {
                let view = format!("CREATE MATERIALIZED VIEW {name} AS {}", self.query(&[]));
                return (view, vec![format!("REFRESH MATERIALIZED VIEW {name}; TABLE {name}")]);
            }
            5 | 6 => {
                let result = format!("(SELECT sum(n) FROM ({}) q (n))", self.query(&["p"]));
                let function = format!("CREATE FUNCTION {name}(p int) RETURNS numeric RETURN {result}");
                return (function, vec![format!("SELECT {name}(2)")]);
            }
            7 | 8 => {
                let (value, condition) = (self.value(&scope, &["p"]), self.condition(&scope, &["p"], 1));
                let write = self.pick(&[
                    format!("UPDATE {own} SET {column} = {value} WHERE {condition}"),
                    format!("DELETE FROM {own} WHERE {condition}"),
                    format!("INSERT INTO {own} ({column}) SELECT {value} FROM {own} WHERE {condition}"),
                ]);
                let body = format!("BEGIN ATOMIC {write} RETURNING {column}; END");
                let function = format!("CREATE FUNCTION {name}(p int) RETURNS SETOF int {body}");
                return (function, vec![format!("SELECT {name}(2)")]);
            }
            9 | 10 => format!(
                "ALTER TABLE {own} ENABLE ROW LEVEL SECURITY;
                 CREATE POLICY {member} ON {own} USING ({})",
                self.condition(&scope, &[], 2)
            ),
            11 => format!("ALTER TABLE {own} ADD CHECK ({}) NOT VALID", self.condition(&scope, &[], 0)),
            12 => {
                let condition = self.condition(&scope, &[], 0);
                let key = self.column_of(&table);
                self.pick(&[
                    format!("CREATE UNIQUE INDEX {member} ON {own} (f({column}), {key}) WHERE {condition}"),
                    format!("ALTER TABLE {own} ALTER {column} SET DEFAULT f(1), ALTER level SET DEFAULT 'mid'"),
                    format!("ALTER TABLE {own} ADD {member} bigint GENERATED ALWAYS AS (f({column})) STORED"),
                ])
            }
            _ => format!(
                "CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                 CREATE TRIGGER {member} BEFORE INSERT OR UPDATE ON {own} FOR EACH ROW
                 WHEN (f(new.{column}) = 3 OR new.level = 'low') EXECUTE FUNCTION {name}()"
            ),
        };
        (statement, Vec::new())
    }

    fn change(&mut self) -> String {
        let (table, relation, prefix) = (self.table(), self.relation(), self.prefix.clone());
        let (own, column) = (table.full_name(), self.column_of(&table));
        let (new_column, new_table) = (self.pick(&COLUMNS), self.pick(&TABLES));
        let [one, other] = [(); 2].map(|()| self.pick(&["a", "b", "c"]));
        let (value, cascade) = (self.random.random_range(0..4), self.pick(&["", "", "CASCADE"]));
        match self.random.random_range(0..22) {
            0..5 => format!("ALTER TABLE {own} ADD {new_column} int DEFAULT {value}"),
            5..10 => format!("ALTER TABLE {own} RENAME {column} TO {new_column}"),
            10 | 11 => format!("ALTER TABLE {own} DROP {column} {cascade}"),
            12 => {
                let column = self.column_of(&relation);
                format!("ALTER TABLE {} RENAME {column} TO {new_column}", relation.full_name())
            }
            13 | 14 => format!("ALTER TABLE {own} RENAME TO {new_table}"),
            15 => format!("ALTER TABLE {own} SET SCHEMA {prefix}{one}"),
            16 => format!("ALTER SCHEMA {prefix}{one} RENAME TO {prefix}{other}"),
            17 => {
                let [old, new] = [(); 2].map(|()| self.pick(&LABELS));
                format!("ALTER TYPE level RENAME VALUE '{old}' TO '{new}'")
            }
            18 => self.pick(&[
                format!("ALTER FUNCTION {prefix}{one}.f(int) RENAME TO g"),
                format!("CREATE FUNCTION {prefix}{one}.f(int) RETURNS int IMMUTABLE RETURN 0"),
                format!("DROP FUNCTION {prefix}{one}.f(int) {cascade}"),
            ]),
            19 => {
                let schema = self.pick(&["pg_temp".to_owned(), format!("{prefix}{one}")]);
                self.new_table(&format!("{schema}.{new_table}"))
            }
            20 => format!("SET search_path = {prefix}{one}, {prefix}{other}, {}", self.pair.schema),
            _ => format!(
                "ALTER TABLE {own} DROP {column} {cascade}, ADD {new_column} int DEFAULT {value}"
            ),
        }
    }
}
