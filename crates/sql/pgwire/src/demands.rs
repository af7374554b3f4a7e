//! What a client must prove, by the cluster's rules and this node's flags. Where both say something, both hold.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tidepool_catalog::Catalog;
use tidepool_logins::{Applicant, Directory, Ldap, Method, Rules};
use tidepool_types::{Result, bail};

use crate::{ClientCertificates, ClientOptions, Server, SetupError, pem, tls};

#[derive(PartialEq, Eq)]
pub enum Demand {
    /// Its certificate was enough.
    Nothing,
    Password,
    Directory(Ldap),
}

/// The last text that the catalog had, and what it says.
#[derive(Default)]
pub struct ParsedRules(Mutex<Option<(String, Arc<Rules>)>>);

impl ParsedRules {
    fn of(&self, text: &str) -> Result<Arc<Rules>> {
        match &mut *self.0.lock() {
            Some((known, rules)) if known == text => Ok(rules.clone()),
            last => Ok(last.insert((text.to_owned(), Rules::parse(text)?.into())).1.clone()),
        }
    }
}

impl Server {
    /// `is_certified` if it has shown the user's certificate.
    pub(crate) fn demand_of(
        &self,
        catalog: &Catalog,
        applicant: Applicant<'_>,
        is_certified: bool,
    ) -> Result<Demand> {
        let (user, is_local) = (applicant.user, applicant.address.to_canonical().is_loopback());
        let is_exempt = self.options.admit_local_superusers
            && is_local
            && catalog.role_named(user).is_some_and(|it| it.superuser);
        let rules =
            catalog.login_rules().filter(|_| !is_exempt).map(|it| self.rules.of(it)).transpose()?;
        let rule = rules.as_ref().map(|it| it.admitting(catalog, applicant)).transpose()?;
        let flag = self.options.client_certificate.unwrap_or_default();
        if !is_certified
            && (flag != ClientCertificates::OrPassword
                || rule.is_some_and(|it| it.needs_certificate))
        {
            bail!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "connection requires a valid client certificate for user \"{user}\""
            );
        }
        Ok(match rule.map(|it| &it.method) {
            Some(Method::Directory(_)) if !(applicant.is_encrypted || is_local) => {
                bail!(
                    INVALID_AUTHORIZATION_SPECIFICATION,
                    "a password for the directory is taken only over TLS"
                )
            }
            Some(Method::Directory(ldap)) => Demand::Directory(ldap.clone()),
            None | Some(Method::Certificate)
                if is_certified && flag != ClientCertificates::AndPassword =>
            {
                Demand::Nothing
            }
            _ => Demand::Password,
        })
    }
}

/// `None` if the node is not set up to ask one.
pub fn read_directory(options: &ClientOptions) -> Result<Option<Arc<Directory>>, SetupError> {
    let Some(authorities) = &options.ldap_ca else { return Ok(None) };
    let config = rustls::ClientConfig::builder_with_provider(tls::provider())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(tls::read_authorities(authorities)?))
        .with_no_client_auth();
    let password = options.ldap_password_file.as_deref().map(read_password).transpose()?;
    Ok(Some(Directory::new(config, password).into()))
}

fn read_password(path: &Path) -> Result<String, SetupError> {
    let bytes = tidepool_net::read_private_file(path)?;
    let text = encoding_rs::UTF_8.decode(&bytes).0;
    let line = text.lines().next().filter(|it| !it.is_empty());
    line.map(str::to_owned).ok_or_else(|| pem::unreadable(path, "its first line is empty"))
}
