//! How the copy would differ from its source, and whether the operator has agreed to that.
//!
//! The rule: what would lose data, change a result or open something up stops the import, unless a
//! flag consents to it. A warning is only for what changes no result, or fails plainly when it is used.

use crate::{Error, News, Options};

#[derive(Debug)]
pub struct Unsupported {
    pub object: String,
    pub reason: String,
}

#[derive(Default)]
pub(crate) struct Differences {
    pub warnings: Vec<String>,
    /// These need `--skip-unsupported`.
    pub unsupported: Vec<Unsupported>,
    /// These need `--change-locale`.
    pub of_locale: Vec<String>,
}

impl Differences {
    pub fn refuse(&mut self, object: impl Into<String>, reason: impl Into<String>) {
        self.unsupported.push(Unsupported { object: object.into(), reason: reason.into() });
    }

    pub fn extend(&mut self, other: Differences) {
        self.warnings.extend(other.warnings);
        self.unsupported.extend(other.unsupported);
        self.of_locale.extend(other.of_locale);
    }

    /// Names them all, and fails if any lacks its consent.
    pub fn report(&self, options: &Options, tell: &dyn Fn(News<'_>)) -> Result<(), Error> {
        self.warnings.iter().chain(&self.of_locale).for_each(|it| tell(News::Warning(it)));
        self.unsupported.iter().map(News::Unsupported).for_each(tell);
        self.consent(options)
    }

    /// The same, but says nothing unless it fails.
    pub fn check(&self, options: &Options, tell: &dyn Fn(News<'_>)) -> Result<(), Error> {
        self.consent(options).or_else(|_| self.report(options, tell))
    }

    fn consent(&self, options: &Options) -> Result<(), Error> {
        if !self.unsupported.is_empty() && !options.skip_unsupported {
            Err(Error::Unsupported(self.unsupported.len()))
        } else if !self.of_locale.is_empty() && !options.change_locale {
            Err(Error::Locale)
        } else {
            Ok(())
        }
    }
}
