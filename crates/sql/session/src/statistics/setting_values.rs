//! Finds the values that a statement gives to settings. They are constants even if they are written as names.

/// What can store a setting.
const HOLDERS: [&str; 8] =
    ["role", "user", "group", "database", "system", "function", "procedure", "routine"];

/// Where a reader of tokens stands.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum SettingValues {
    #[default]
    Start,
    /// After CREATE or ALTER.
    Kind,
    /// Where a SET may come.
    Clauses,
    Name,
    Value,
    AfterValue,
    Unrelated,
}

impl SettingValues {
    /// Takes each token in turn, but for white space and comments.
    pub(crate) fn is_value(&mut self, token: &str) -> bool {
        use SettingValues::*;
        let is = |words: &[&str]| words.iter().any(|it| token.eq_ignore_ascii_case(it));
        *self = match *self {
            _ if token == ";" => Start,
            Start | Clauses | AfterValue if is(&["set"]) => Name,
            Start if is(&["create", "alter"]) => Kind,
            Kind if is(&["or", "replace"]) => Kind,
            Kind if is(&HOLDERS) => Clauses,
            Name | Value if is(&["=", "+", "-"]) => Value,
            Name if is(&["to"]) => Value,
            Name => Name,
            Value => AfterValue,
            // A scanner may take `U&"name"` for three tokens.
            AfterValue if is(&[",", "&"]) => Value,
            // The SET of an UPDATE in a body names columns.
            Clauses | AfterValue if !is(&["atomic"]) => Clauses,
            Start | Kind | Clauses | AfterValue | Unrelated => Unrelated,
        };
        *self == AfterValue
    }
}
