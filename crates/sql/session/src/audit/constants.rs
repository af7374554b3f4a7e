//! Hides every string of a statement, since nothing shows which of them is a secret.

use tidepool_query::ast::Token::{Bconst, CComment, Sconst, SqlComment, Usconst, Xconst};
use tidepool_types::Value;

use crate::settings::definitions::is_ours;
use crate::statistics::setting_values::SettingValues;

/// Whether a constant of its type has no quotes, so that a statement's text would show it too.
pub(super) fn is_written_bare(value: &Value) -> bool {
    use Value::{Bool, Float4, Float8, Int, Numeric};
    matches!(value, Bool(_) | Int(_) | Float4(_) | Float8(_) | Numeric(_))
}

/// The statement as it is spelled, but for its strings, its comments, and the values of an application's own settings.
pub(super) fn with_constants_hidden(text: &str) -> String {
    let (mut shown, mut end) = (String::new(), 0);
    let (mut values, mut is_own_setting, mut last_word) = (SettingValues::default(), false, "");
    for token in tidepool_query::scan_tokens(text).unwrap_or_default() {
        let (start, kind) = (token.start as usize, token.token());
        let Some(word) = text.get(start..token.end as usize) else { continue };
        // Only white space belongs between tokens. Anything else would be the rest of one.
        shown.extend(
            text.get(end..start).unwrap_or_default().chars().filter(|it| it.is_whitespace()),
        );
        end = token.end as usize;
        if matches!(kind, SqlComment | CComment) {
            shown.push(' ');
            continue;
        }
        let was_name = values == SettingValues::Name;
        let is_value = values.is_value(word);
        if values == SettingValues::Name {
            is_own_setting =
                was_name && (is_own_setting || word.contains('.') && !is_ours(last_word));
        }
        last_word = word;
        let is_hidden =
            is_value && is_own_setting || matches!(kind, Sconst | Usconst | Bconst | Xconst);
        shown.push_str(if is_hidden { "'...'" } else { word });
    }
    shown.trim_end().to_owned()
}
