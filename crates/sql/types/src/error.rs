//! Errors as clients see them: a SQLSTATE, a one-line fact, and optional detail and advice.

use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize};
use tidepool_txn::EngineError;

pub type Result<T, E = SqlError> = std::result::Result<T, E>;

/// Builds a [`SqlError`] from a [`SqlState`] constant's name and a format string:
/// `sql_error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")`.
#[macro_export]
macro_rules! sql_error {
    ($state:ident, $($message:tt)+) => {
        $crate::SqlError::new($crate::SqlState::$state, format!($($message)+))
    };
}

/// Returns a [`sql_error!`].
#[macro_export]
macro_rules! bail {
    ($($error:tt)+) => {
        return Err($crate::sql_error!($($error)+))
    };
}

/// Fails if the running statement has been cancelled, has timed out or has taken too much memory.
/// Every loop that may go on for long without yielding calls this.
#[inline]
pub fn check_interrupt() -> Result<()> {
    Ok(tidepool_txn::Interrupt::check_current()?)
}

/// A function cannot yield, and while it runs its node answers nobody. So one whose time grows
/// with the product of two sizes gives up beyond about a tenth of a second.
pub(crate) fn check_work(size: usize, other_size: usize) -> Result<()> {
    if size.saturating_mul(other_size) > 1 << 27 {
        return Err(SqlError::unsupported("this function with arguments this long"));
    }
    check_interrupt()
}

/// One pointer wide, so that results stay small. It dereferences to its [`ErrorFields`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlError(Box<ErrorFields>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorFields {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
    /// An offset in bytes, from 0, into the statement's text.
    pub position: Option<usize>,
    /// The functions or COPY line that were running, innermost first, one a line.
    pub context: Option<String>,
    pub schema: Option<String>,
    pub table: Option<String>,
    pub column: Option<String>,
    pub constraint: Option<String>,
    /// Set if the engine raised it.
    #[serde(skip)]
    pub engine: Option<EngineError>,
}

impl SqlError {
    #[cold]
    pub fn new(state: SqlState, message: impl Into<String>) -> SqlError {
        SqlError(Box::new(ErrorFields { state, message: message.into(), ..Default::default() }))
    }

    /// 0A000: "`feature` is not supported".
    pub fn unsupported(feature: impl fmt::Display) -> SqlError {
        sql_error!(FEATURE_NOT_SUPPORTED, "{feature} is not supported")
    }

    /// XX000: a bug of ours, reported instead of taking the node down.
    pub fn internal(message: impl fmt::Display) -> SqlError {
        sql_error!(INTERNAL_ERROR, "{message}")
    }

    pub fn with_detail(mut self, detail: impl Into<String>) -> SqlError {
        self.detail = Some(detail.into());
        self
    }

    /// For a refusal of what is used for nothing else.
    pub fn about_large_objects(self) -> SqlError {
        self.with_hint(
            "There are no large objects. Keep the value in a column of type bytea or text. \
             In Hibernate, write @JdbcTypeCode(SqlTypes.LONGVARBINARY) or LONGVARCHAR in place of @Lob.",
        )
    }

    pub fn with_hint(mut self, hint: impl Into<String>) -> SqlError {
        self.hint = Some(hint.into());
        self
    }

    /// Points at a parse node's location, unless that is unknown (-1) or there is a position.
    pub fn at(mut self, location: i32) -> SqlError {
        self.position = self.position.or(usize::try_from(location).ok());
        self
    }

    /// Adds an outer line to the context.
    pub fn with_context(mut self, line: impl fmt::Display) -> SqlError {
        self.context = Some(match self.context.take() {
            Some(inner) => format!("{inner}\n{line}"),
            None => line.to_string(),
        });
        self
    }

    /// Whether a routine may have written the code and the message of an error with that context. They can then say anything.
    pub fn is_from_raise(context: &str) -> bool {
        context.contains(" at RAISE")
    }

    pub fn with_table(mut self, schema: impl Into<String>, table: impl Into<String>) -> SqlError {
        self.schema = Some(schema.into());
        self.table = Some(table.into());
        self
    }

    pub fn with_column(mut self, column: impl Into<String>) -> SqlError {
        self.column = Some(column.into());
        self
    }

    pub fn with_constraint(mut self, constraint: impl Into<String>) -> SqlError {
        self.constraint = Some(constraint.into());
        self
    }
}

impl Deref for SqlError {
    type Target = ErrorFields;

    fn deref(&self) -> &ErrorFields {
        &self.0
    }
}

impl DerefMut for SqlError {
    fn deref_mut(&mut self) -> &mut ErrorFields {
        &mut self.0
    }
}

impl From<EngineError> for SqlError {
    fn from(cause: EngineError) -> SqlError {
        let state = SqlState::parse(cause.sqlstate()).unwrap_or_default();
        let mut error = SqlError::new(state, cause.to_string());
        error.engine = Some(cause);
        error
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.state, self.message)
    }
}

impl std::error::Error for SqlError {}

/// Five digits or capital letters. The first two are the class.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SqlState([u8; 5]);

impl SqlState {
    pub fn parse(code: &str) -> Option<SqlState> {
        let code: [u8; 5] = code.as_bytes().try_into().ok()?;
        let valid = code.iter().all(|byte| byte.is_ascii_digit() || byte.is_ascii_uppercase());
        valid.then_some(SqlState(code))
    }

    /// By its name in PL/pgSQL, such as `unique_violation`.
    pub fn of_condition(name: &str) -> Option<SqlState> {
        SqlState::all_of_condition(name).next()
    }

    /// A few names stand for a state in each of two classes, and a handler catches both.
    pub fn all_of_condition(name: &str) -> impl Iterator<Item = SqlState> {
        // A function may catch or raise those that tidepool itself never does.
        let others = include_str!("other_conditions.txt").lines().filter_map(|line| {
            let (code, name) = line.split_once(' ')?;
            Some((name, SqlState(*code.as_bytes().first_chunk()?)))
        });
        let all = CONDITIONS.iter().copied().chain(others);
        all.filter(move |(known, _)| known.eq_ignore_ascii_case(name)).map(|entry| entry.1)
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or("XX000")
    }

    /// Whether a handler for `condition`, which may be a whole class, catches this state.
    pub fn is_caught_by(self, condition: SqlState) -> bool {
        self == condition || condition.0.ends_with(b"000") && self.0[..2] == condition.0[..2]
    }
}

impl Default for SqlState {
    fn default() -> SqlState {
        SqlState::INTERNAL_ERROR
    }
}

impl fmt::Display for SqlState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

macro_rules! conditions {
    ($($name:ident = $code:literal,)*) => {
        impl SqlState {
            $(pub const $name: SqlState = SqlState(*$code.as_bytes().first_chunk().unwrap());)*
        }

        const CONDITIONS: &[(&str, SqlState)] = &[$((stringify!($name), SqlState::$name)),*];
    };
}

conditions! {
    SUCCESSFUL_COMPLETION = "00000",
    WARNING = "01000",
    NO_DATA = "02000",
    CONNECTION_EXCEPTION = "08000",
    CONNECTION_FAILURE = "08006",
    TRANSACTION_RESOLUTION_UNKNOWN = "08007",
    PROTOCOL_VIOLATION = "08P01",
    TRIGGERED_ACTION_EXCEPTION = "09000",
    FEATURE_NOT_SUPPORTED = "0A000",
    INVALID_GRANT_OPERATION = "0LP01",
    STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER = "0Z002",
    CASE_NOT_FOUND = "20000",
    CARDINALITY_VIOLATION = "21000",
    DATA_EXCEPTION = "22000",
    STRING_DATA_RIGHT_TRUNCATION = "22001",
    NUMERIC_VALUE_OUT_OF_RANGE = "22003",
    NULL_VALUE_NOT_ALLOWED = "22004",
    ERROR_IN_ASSIGNMENT = "22005",
    INVALID_DATETIME_FORMAT = "22007",
    DATETIME_FIELD_OVERFLOW = "22008",
    INVALID_TIME_ZONE_DISPLACEMENT_VALUE = "22009",
    SUBSTRING_ERROR = "22011",
    DIVISION_BY_ZERO = "22012",
    INVALID_PRECEDING_OR_FOLLOWING_SIZE = "22013",
    INVALID_ARGUMENT_FOR_NTILE_FUNCTION = "22014",
    INTERVAL_FIELD_OVERFLOW = "22015",
    INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION = "22016",
    SEQUENCE_GENERATOR_LIMIT_EXCEEDED = "2200H",
    INVALID_XML_CONTENT = "2200N",
    INVALID_TABLESAMPLE_ARGUMENT = "2202H",
    ZERO_LENGTH_CHARACTER_STRING = "2200F",
    INVALID_REGULAR_EXPRESSION = "2201B",
    INVALID_ARGUMENT_FOR_LOGARITHM = "2201E",
    INVALID_ARGUMENT_FOR_POWER_FUNCTION = "2201F",
    INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION = "2201G",
    INVALID_ROW_COUNT_IN_LIMIT_CLAUSE = "2201W",
    INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE = "2201X",
    CHARACTER_NOT_IN_REPERTOIRE = "22021",
    INVALID_PARAMETER_VALUE = "22023",
    INVALID_ESCAPE_SEQUENCE = "22025",
    ARRAY_SUBSCRIPT_ERROR = "2202E",
    STRING_DATA_LENGTH_MISMATCH = "22026",
    INVALID_TEXT_REPRESENTATION = "22P02",
    INVALID_BINARY_REPRESENTATION = "22P03",
    BAD_COPY_FILE_FORMAT = "22P04",
    UNTRANSLATABLE_CHARACTER = "22P05",
    INTEGRITY_CONSTRAINT_VIOLATION = "23000",
    RESTRICT_VIOLATION = "23001",
    NOT_NULL_VIOLATION = "23502",
    FOREIGN_KEY_VIOLATION = "23503",
    UNIQUE_VIOLATION = "23505",
    CHECK_VIOLATION = "23514",
    EXCLUSION_VIOLATION = "23P01",
    INVALID_CURSOR_STATE = "24000",
    INVALID_TRANSACTION_STATE = "25000",
    ACTIVE_SQL_TRANSACTION = "25001",
    READ_ONLY_SQL_TRANSACTION = "25006",
    NO_ACTIVE_SQL_TRANSACTION = "25P01",
    IN_FAILED_SQL_TRANSACTION = "25P02",
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT = "25P03",
    TRANSACTION_TIMEOUT = "25P04",
    INVALID_SQL_STATEMENT_NAME = "26000",
    TRIGGERED_DATA_CHANGE_VIOLATION = "27000",
    INVALID_AUTHORIZATION_SPECIFICATION = "28000",
    INVALID_PASSWORD = "28P01",
    DEPENDENT_OBJECTS_STILL_EXIST = "2BP01",
    INVALID_TRANSACTION_TERMINATION = "2D000",
    FUNCTION_EXECUTED_NO_RETURN_STATEMENT = "2F005",
    INVALID_CURSOR_NAME = "34000",
    EXTERNAL_ROUTINE_INVOCATION_EXCEPTION = "39000",
    TRIGGER_PROTOCOL_VIOLATED = "39P01",
    INVALID_SAVEPOINT_SPECIFICATION = "3B001",
    INVALID_CATALOG_NAME = "3D000",
    INVALID_SCHEMA_NAME = "3F000",
    TRANSACTION_ROLLBACK = "40000",
    SERIALIZATION_FAILURE = "40001",
    DEADLOCK_DETECTED = "40P01",
    SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION = "42000",
    INSUFFICIENT_PRIVILEGE = "42501",
    SYNTAX_ERROR = "42601",
    INVALID_NAME = "42602",
    INVALID_COLUMN_DEFINITION = "42611",
    NAME_TOO_LONG = "42622",
    DUPLICATE_COLUMN = "42701",
    AMBIGUOUS_COLUMN = "42702",
    UNDEFINED_COLUMN = "42703",
    UNDEFINED_OBJECT = "42704",
    DUPLICATE_OBJECT = "42710",
    DUPLICATE_ALIAS = "42712",
    DUPLICATE_FUNCTION = "42723",
    AMBIGUOUS_FUNCTION = "42725",
    GROUPING_ERROR = "42803",
    DATATYPE_MISMATCH = "42804",
    WRONG_OBJECT_TYPE = "42809",
    INVALID_FOREIGN_KEY = "42830",
    CANNOT_COERCE = "42846",
    UNDEFINED_FUNCTION = "42883",
    GENERATED_ALWAYS = "428C9",
    RESERVED_NAME = "42939",
    UNDEFINED_TABLE = "42P01",
    UNDEFINED_PARAMETER = "42P02",
    DUPLICATE_CURSOR = "42P03",
    DUPLICATE_PREPARED_STATEMENT = "42P05",
    DUPLICATE_SCHEMA = "42P06",
    DUPLICATE_DATABASE = "42P04",
    DUPLICATE_TABLE = "42P07",
    AMBIGUOUS_PARAMETER = "42P08",
    AMBIGUOUS_ALIAS = "42P09",
    INVALID_COLUMN_REFERENCE = "42P10",
    INVALID_CURSOR_DEFINITION = "42P11",
    INVALID_FUNCTION_DEFINITION = "42P13",
    INVALID_TABLE_DEFINITION = "42P16",
    INVALID_OBJECT_DEFINITION = "42P17",
    INDETERMINATE_DATATYPE = "42P18",
    COLLATION_MISMATCH = "42P21",
    INVALID_SCHEMA_DEFINITION = "42P15",
    INDETERMINATE_COLLATION = "42P22",
    INVALID_RECURSION = "42P19",
    WINDOWING_ERROR = "42P20",
    WITH_CHECK_OPTION_VIOLATION = "44000",
    INSUFFICIENT_RESOURCES = "53000",
    DISK_FULL = "53100",
    OUT_OF_MEMORY = "53200",
    TOO_MANY_CONNECTIONS = "53300",
    CONFIGURATION_LIMIT_EXCEEDED = "53400",
    PROGRAM_LIMIT_EXCEEDED = "54000",
    STATEMENT_TOO_COMPLEX = "54001",
    TOO_MANY_COLUMNS = "54011",
    TOO_MANY_ARGUMENTS = "54023",
    OBJECT_NOT_IN_PREREQUISITE_STATE = "55000",
    OBJECT_IN_USE = "55006",
    CANT_CHANGE_RUNTIME_PARAM = "55P02",
    LOCK_NOT_AVAILABLE = "55P03",
    UNSAFE_NEW_ENUM_VALUE_USAGE = "55P04",
    QUERY_CANCELED = "57014",
    ADMIN_SHUTDOWN = "57P01",
    CANNOT_CONNECT_NOW = "57P03",
    IDLE_SESSION_TIMEOUT = "57P05",
    IO_ERROR = "58030",
    PLPGSQL_ERROR = "P0000",
    RAISE_EXCEPTION = "P0001",
    NO_DATA_FOUND = "P0002",
    TOO_MANY_ROWS = "P0003",
    ASSERT_FAILURE = "P0004",
    INTERNAL_ERROR = "XX000",
    DATA_CORRUPTED = "XX001",
}
