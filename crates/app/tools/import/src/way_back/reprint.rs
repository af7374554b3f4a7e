//! Comparing two texts of one definition. Each side prints them its own way, so PostgreSQL is given both.

use postgres::Client;

use crate::Error;
use crate::notes::database_of;

/// NULLIF and its like find an extension's operator only by the path. What follows must qualify every name.
pub(super) const PATH_OF_EXTENSIONS: &str = "
    SELECT set_config('search_path', string_agg(DISTINCT quote_ident(nspname), ', '), true)
    FROM pg_extension JOIN pg_namespace n ON n.oid = extnamespace";

/// A temporary object that takes the texts.
#[derive(Default)]
pub(super) struct Twin {
    pub setup: String,
    /// One that `setup` makes.
    pub table: Option<String>,
    /// Goes before a text.
    pub change: String,
    pub print: String,
}

impl Twin {
    /// It takes queries.
    pub fn of_view() -> Twin {
        Twin {
            change: "CREATE OR REPLACE VIEW pg_temp.trial AS ".into(),
            print: "SELECT pg_get_viewdef('pg_temp.trial'::regclass)".into(),
            ..Twin::default()
        }
    }

    /// They are not if PostgreSQL does not take one.
    pub fn are_alike(&self, postgres: &mut Client, old: &str, new: &str) -> Result<bool, Error> {
        if old == new {
            return Ok(true);
        }
        let Some(new) = self.reprint(postgres, new)? else { return Ok(false) };
        Ok(new == old || self.reprint(postgres, old)? == Some(new))
    }

    /// PostgreSQL reads it twice, since it moves a cast of an array into the elements when it reads its own text.
    fn reprint(&self, postgres: &mut Client, text: &str) -> Result<Option<String>, Error> {
        let mut trial = postgres.transaction()?;
        // Reading a constant runs its domains' checks, which any role may have written. They can't leave a definer's role.
        let reader = format!("tidepool_{}", crate::random_word());
        let schemas = "SELECT string_agg(quote_ident(nspname), ', ') FROM pg_namespace WHERE nspname !~ '^pg_'";
        let schemas: String = trial.query_one(schemas, &[])?.get(0);
        let (setup, database) = (&self.setup, database_of(&mut trial)?);
        let handover = self.table.as_ref().map(|it| format!("ALTER TABLE {it} OWNER TO {reader}"));
        trial.batch_execute(&format!(
            "{setup};
             CREATE FUNCTION pg_temp.reprint(change text, clauses text, print text) RETURNS text SECURITY DEFINER LANGUAGE plpgsql
             AS 'BEGIN FOR pass IN 1..2 LOOP EXECUTE change || clauses; EXECUTE print INTO clauses; END LOOP; RETURN clauses; END';
             CREATE ROLE {reader}; GRANT USAGE ON SCHEMA {schemas} TO {reader}; GRANT TEMPORARY ON DATABASE {database} TO {reader};
             ALTER FUNCTION pg_temp.reprint OWNER TO {reader}; {}",
            handover.unwrap_or_default()
        ))?;
        trial.batch_execute(PATH_OF_EXTENSIONS)?;
        // Nothing follows this in the transaction, since that code may have changed a setting or the function.
        match trial
            .query_one("SELECT pg_temp.reprint($1, $2, $3)", &[&self.change, &text, &self.print])
        {
            Err(error) if error.code().is_some() => Ok(None),
            outcome => Ok(outcome?.get(0)),
        }
    }
}
