//! A database's URL, for our own connections and for `pg_dump`'s.

use std::process::Command;
use std::sync::Arc;

use openssl::x509::X509;
use postgres::config::{Host, SslMode, TargetSessionAttrs};
use postgres::{Client, Config};
use rustls::ClientConfig;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tidepool_net::authorities::Authorities;
use tidepool_pgclient::tls_config;
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::{Error, follow, way_back};

pub(crate) const APPLICATION: &str = "tidepool import";
pub(crate) const SILENCE: std::time::Duration = std::time::Duration::from_secs(10);

/// With an empty search path, no role's function can stand in for one of the system's. Values must look
/// the same on both sides, and in full, for their checksums to agree. The rest undoes what a database
/// may have set for its applications.
pub(crate) const SETTINGS: &str = "SET search_path = ''; SET lock_timeout = 0; \
    SET default_transaction_isolation = 'read committed'; SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = 'UTC'; \
    SET extra_float_digits = 3; SET bytea_output = hex; SET statement_timeout = 0; \
    SET idle_in_transaction_session_timeout = 0; SET row_security = off; \
    SET standard_conforming_strings = on; SET default_transaction_read_only = off; \
    SET lc_monetary = 'C'; SET array_nulls = on; SET xmloption = content; SET quote_all_identifiers = off; \
    SET tidepool_import.passes_fence = on; \
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('idle_session_timeout', 'transaction_timeout')";

/// SHOW fails on a release that lacks the setting, which SET would take for an application's own.
const CONFINEMENT: &str = "SHOW tidepool.confine_code; SET tidepool.confine_code = on";

/// With that, the planner would run a role's function in a check, and as the reader.
const CHECKS_ARE_NOT_PLANNED: &str = "SET constraint_exclusion = off";

#[derive(Clone)]
pub(crate) struct Address {
    side: &'static str,
    own_settings: &'static str,
    /// With the hosts to use.
    pub config: Config,
    /// With all the hosts of the URL.
    pub listed: Config,
    pub tls: ClientConfig,
    pub ssl_mode: String,
    pub root_certificate: Option<String>,
}

impl Address {
    pub fn of_source(url: &str) -> Result<Address, Error> {
        let address = Address::parse("source", url, "PGPASSWORD")?.narrowed()?;
        Ok(Address { own_settings: CHECKS_ARE_NOT_PLANNED, ..address })
    }

    /// What the source's roles wrote runs there as its owner, and never as the importing role.
    pub fn of_target(url: &str) -> Result<Address, Error> {
        let listed = Address::parse("target", url, "TIDEPOOL_PASSWORD")?;
        // A return that accepts a loss does without it. For all else, the driver says why no host will do.
        let mut address = listed.narrowed().unwrap_or(listed);
        // Any node will do, so its many connections use all that are listed.
        address.config.load_balance_hosts(postgres::config::LoadBalanceHosts::Random);
        Ok(Address { own_settings: CONFINEMENT, ..address })
    }

    /// `password_variable` names where the password is, if the URL has none.
    fn parse(side: &'static str, url: &str, password_variable: &str) -> Result<Address, Error> {
        let wrong = |problem: String| Error::Url { side, problem };
        // The driver leaves these two parameters to us.
        let (base, parameters) = url.split_once('?').unwrap_or((url, ""));
        let (mut ssl_mode, mut root_certificate, mut others) = ("prefer", None, Vec::new());
        for parameter in parameters.split_terminator('&') {
            match parameter.split_once('=') {
                Some(("sslmode", mode)) => ssl_mode = mode,
                Some(("sslrootcert", path)) => root_certificate = Some(path.to_owned()),
                _ => others.push(parameter),
            }
        }
        let url =
            if others.is_empty() { base.into() } else { format!("{base}?{}", others.join("&")) };
        let mut config: Config = url.parse().map_err(|error: postgres::Error| {
            wrong(std::error::Error::source(&error).unwrap_or(&error).to_string())
        })?;
        if let (None, Ok(password)) = (config.get_password(), std::env::var(password_variable)) {
            config.password(password);
        }
        let (mode, verify) = match ssl_mode {
            "disable" => (SslMode::Disable, false),
            "allow" | "prefer" => (SslMode::Prefer, false),
            "require" => (SslMode::Require, root_certificate.is_some()),
            "verify-ca" | "verify-full" => (SslMode::Require, true),
            other => return Err(wrong(format!("there is no sslmode '{other}'"))),
        };
        config.ssl_mode(mode);
        let roots = verify.then(|| trusted_roots(root_certificate.as_deref())).transpose();
        set_up(&mut config);
        let tls = tls_config(roots.map_err(wrong)?);
        Ok(Address {
            side,
            own_settings: "",
            listed: config.clone(),
            config,
            tls,
            ssl_mode: ssl_mode.into(),
            root_certificate,
        })
    }

    fn asks_for_writes(&self) -> bool {
        self.listed.get_target_session_attrs() == TargetSessionAttrs::ReadWrite
    }

    /// For `read-write`, keeps the hosts that the driver would take, and those that a move has closed, which must not be
    /// locked out. `pg_dump` and the stream of changes then get the same server too.
    fn narrowed(&self) -> Result<Address, Error> {
        if !self.asks_for_writes() {
            return Ok(self.clone());
        }
        let only = |positions: &[usize]| Address {
            config: with_hosts(&self.listed, positions),
            ..self.clone()
        };
        let (mut fit, mut failure) = (Vec::new(), None);
        for position in 0..self.listed.get_hosts().len().max(self.listed.get_hostaddrs().len()) {
            let host = only(&[position]);
            let is_fit = || Ok(host.takes_writes()? || host.is_closed_by_a_move()?);
            match is_fit() {
                Ok(true) => fit.push(position),
                Ok(false) => {}
                Err(error) => failure = Some(error),
            }
        }
        if fit.is_empty() {
            return Err(failure.unwrap_or(self.is_read_only()));
        }
        Ok(only(&fit))
    }

    /// If the URL asks for `read-write`, a server that no longer takes writes may have a successor with later commits.
    pub fn expect_writes_as_asked(&self) -> Result<(), Error> {
        if self.asks_for_writes() && !self.takes_writes()? {
            return Err(self.is_read_only());
        }
        Ok(())
    }

    fn is_read_only(&self) -> Error {
        let problem = "it asks for read-write, and the server is read-only or a standby".into();
        Error::Url { side: self.side, problem }
    }

    fn takes_writes(&self) -> Result<bool, Error> {
        let sql = "SELECT pg_catalog.current_setting('transaction_read_only')";
        Ok(self.connect_as_it_is()?.query_one(sql, &[])?.get::<_, &str>(0) == "off")
    }

    fn is_closed_by_a_move(&self) -> Result<bool, Error> {
        let client = &mut self.connect_as_it_is()?;
        client.batch_execute("SET search_path = ''")?;
        // A standby has its primary's notes.
        Ok(!client.query_one("SELECT pg_is_in_recovery()", &[])?.get::<_, bool>(0)
            && (follow::closing::closed_by(client)?.is_some()
                || way_back::closing::is_closed(client)?))
    }

    pub fn connect(&self) -> Result<Client, Error> {
        let mut client = self.connect_as_it_is()?;
        client.batch_execute(&format!("{SETTINGS}; {}", self.own_settings))?;
        Ok(client)
    }

    /// With the settings that an application would get, and so with a search path that is not safe.
    pub fn connect_as_it_is(&self) -> Result<Client, Error> {
        let connected = self.config.connect(MakeRustlsConnect::new(self.tls.clone()));
        connected.map_err(|source| Error::Connect { side: self.side, source })
    }

    /// A program of PostgreSQL's that connects here, with no password on its command line.
    pub fn command(&self, program: &str) -> Command {
        let hosts = self.config.get_hosts().iter().map(|host| match host {
            Host::Tcp(name) => name.clone(),
            Host::Unix(path) => path.display().to_string(),
        });
        let ports = self.config.get_ports().iter().map(u16::to_string);
        let password = self.config.get_password().map(String::from_utf8_lossy);
        let mut command = Command::new(program);
        for (variable, value) in [
            ("PGHOST", Some(&*hosts.collect::<Vec<_>>().join(","))),
            ("PGPORT", Some(&*ports.collect::<Vec<_>>().join(","))),
            ("PGUSER", self.config.get_user()),
            ("PGDATABASE", self.config.get_dbname()),
            ("PGPASSWORD", password.as_deref()),
            ("PGAPPNAME", Some(APPLICATION)),
            ("PGSSLMODE", Some(&self.ssl_mode)),
            ("PGSSLROOTCERT", self.root_certificate.as_deref()),
        ] {
            match value {
                Some(value) => command.env(variable, value),
                None => command.env_remove(variable),
            };
        }
        command
    }
}

/// For a session that works while clients are kept out.
pub(crate) fn limit_lock_waits(client: &mut Client) -> Result<(), Error> {
    Ok(client.batch_execute("SET lock_timeout = '1min'")?)
}

fn trusted_roots(file: Option<&str>) -> Result<Arc<dyn ServerCertVerifier>, String> {
    let certificates = match file {
        None | Some("system") => rustls_native_certs::load_native_certs().certs,
        Some(path) => CertificateDer::pem_file_iter(path)
            .and_then(Iterator::collect)
            .map_err(|error| format!("cannot read {path}: {error}"))?,
    };
    let readable = Vec::from_iter(certificates.iter().flat_map(|it| X509::from_der(it)));
    Ok(Arc::new(Authorities::new(readable)))
}

/// The driver can add a host, but not take one away.
fn with_hosts(config: &Config, positions: &[usize]) -> Config {
    let mut narrow = Config::new();
    for &position in positions {
        match config.get_hosts().get(position) {
            Some(Host::Tcp(name)) => _ = narrow.host(name),
            Some(Host::Unix(path)) => _ = narrow.host_path(path),
            None => {}
        }
        config.get_hostaddrs().get(position).map(|it| narrow.hostaddr(*it));
        let ports = config.get_ports();
        ports.get(position).or(ports.first()).map(|it| narrow.port(*it));
    }
    config.get_user().map(|it| narrow.user(it));
    config.get_password().map(|it| narrow.password(it));
    config.get_dbname().map(|it| narrow.dbname(it));
    config.get_options().map(|it| narrow.options(it));
    narrow.ssl_mode(config.get_ssl_mode()).ssl_negotiation(config.get_ssl_negotiation());
    narrow.channel_binding(config.get_channel_binding());
    set_up(&mut narrow);
    narrow
}

fn set_up(config: &mut Config) {
    // A peer that has vanished must not hold the import up for hours.
    config.connect_timeout(SILENCE).keepalives_idle(SILENCE).tcp_user_timeout(3 * SILENCE);
    config.application_name(APPLICATION);
}
