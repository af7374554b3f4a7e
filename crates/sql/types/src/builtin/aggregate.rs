//! Which aggregate keeps which [`State`].

use super::{Builtin, aggregate};
use crate::aggregate::{Fold, Joined, Spread, State, Total};
use crate::regression::Regression;
use crate::{Accumulator, Numeric, Value};

const ORDERED: &str = "\
    tid -> tid; \
    int2 -> int2; int4 -> int4; int8 -> int8; oid -> oid; float4 -> float4; float8 -> float8; \
    numeric -> numeric; text -> text; bpchar -> bpchar; date -> date; \
    time -> time; timestamp -> timestamp; timestamptz -> timestamptz; interval -> interval; \
    inet -> inet; timetz -> timetz; anyenum -> anyenum; anyarray -> anyarray; \
    money -> money; xid8 -> xid8; pg_lsn -> pg_lsn; citext -> citext";
const INTEGERS: &str = "int2 -> int2; int4 -> int4; int8 -> int8";
const EXACT: &str = "int2 -> numeric; int4 -> numeric; int8 -> numeric; numeric -> numeric";
const PAIRS: &str = "float8, float8 -> float8";
const FLOATS: &str = "float4 -> float8; float8 -> float8";

pub(super) const TABLE: &[Builtin] = &[
    aggregate("count", "-> int8; any -> int8", || Accumulator::new(State::Count)),
    aggregate("sum", "int2 -> int8; int4 -> int8", || integers(Total::Int8)),
    aggregate("sum", "int8 -> numeric", || integers(Total::Numeric)),
    aggregate("sum", "numeric -> numeric; interval -> interval", || fold(Fold::Sum)),
    aggregate("sum", "float4 -> float4; float8 -> float8", || fold(Fold::FloatSum)),
    aggregate("avg", "int2 -> numeric; int4 -> numeric; int8 -> numeric", || {
        integers(Total::Average)
    }),
    aggregate("avg", "numeric -> numeric; interval -> interval", || fold(Fold::Average)),
    aggregate("avg", FLOATS, || floats(Spread::Mean)),
    aggregate("any_value", "anyelement -> anyelement", || fold(Fold::First)),
    aggregate("min", ORDERED, || fold(Fold::Least)),
    aggregate("max", ORDERED, || fold(Fold::Greatest)),
    aggregate("bool_and every", "bool -> bool", || fold(Fold::Least)),
    aggregate("bool_or", "bool -> bool", || fold(Fold::Greatest)),
    aggregate("bit_and", INTEGERS, || fold(Fold::BitAnd)),
    aggregate("bit_or", INTEGERS, || fold(Fold::BitOr)),
    aggregate("bit_xor", INTEGERS, || fold(Fold::BitXor)),
    aggregate("variance var_samp", EXACT, || exact(Spread::Variance { sample: true })),
    aggregate("variance var_samp", FLOATS, || floats(Spread::Variance { sample: true })),
    aggregate("var_pop", EXACT, || exact(Spread::Variance { sample: false })),
    aggregate("var_pop", FLOATS, || floats(Spread::Variance { sample: false })),
    aggregate("stddev stddev_samp", EXACT, || exact(Spread::Deviation { sample: true })),
    aggregate("stddev stddev_samp", FLOATS, || floats(Spread::Deviation { sample: true })),
    aggregate("stddev_pop", EXACT, || exact(Spread::Deviation { sample: false })),
    aggregate("stddev_pop", FLOATS, || floats(Spread::Deviation { sample: false })),
    aggregate("regr_count", "float8, float8 -> int8", || pairs(Regression::Count)),
    aggregate("regr_avgx", PAIRS, || pairs(Regression::MeanOfX)),
    aggregate("regr_avgy", PAIRS, || pairs(Regression::MeanOfY)),
    aggregate("regr_sxx", PAIRS, || pairs(Regression::SquaresOfX)),
    aggregate("regr_syy", PAIRS, || pairs(Regression::SquaresOfY)),
    aggregate("regr_sxy", PAIRS, || pairs(Regression::Products)),
    aggregate("covar_pop", PAIRS, || pairs(Regression::Covariance { sample: false })),
    aggregate("covar_samp", PAIRS, || pairs(Regression::Covariance { sample: true })),
    aggregate("corr", PAIRS, || pairs(Regression::Correlation)),
    aggregate("regr_r2", PAIRS, || pairs(Regression::Determination)),
    aggregate("regr_slope", PAIRS, || pairs(Regression::Slope)),
    aggregate("regr_intercept", PAIRS, || pairs(Regression::Intercept)),
    aggregate("array_agg", "anynonarray -> anyarray", || {
        Accumulator::new(State::Array(Vec::new(), 0))
    }),
    aggregate("array_agg", "anyarray -> anyarray", || {
        Accumulator::new(State::Arrays(Vec::new(), 0))
    }),
    aggregate("string_agg", "text, text -> text", || joined(Joined::Text)),
    aggregate("string_agg", "bytea, bytea -> bytea", || joined(Joined::Bytea)),
    aggregate("json_agg", "anyelement -> json", || joined(Joined::JsonArray { binary: false }))
        .stable(),
    aggregate("jsonb_agg", "anyelement -> jsonb", || joined(Joined::JsonArray { binary: true }))
        .stable(),
    aggregate("json_object_agg", "any, any -> json", || {
        joined(Joined::JsonObject { binary: false })
    })
    .stable(),
    aggregate("jsonb_object_agg", "any, any -> jsonb", || {
        joined(Joined::JsonObject { binary: true })
    })
    .stable(),
];

fn integers(total: Total) -> Accumulator {
    Accumulator::new(State::IntegerSum(0, total))
}

fn fold(fold: Fold) -> Accumulator {
    Accumulator::new(State::Fold(fold, Value::Null))
}

fn exact(spread: Spread) -> Accumulator {
    Accumulator::new(State::ExactSpread(spread, Numeric::ZERO, Numeric::ZERO))
}

fn floats(spread: Spread) -> Accumulator {
    Accumulator::new(State::FloatSpread(spread, 0.0, 0.0))
}

fn joined(joined: Joined) -> Accumulator {
    Accumulator::new(State::Joined(joined, Vec::new()))
}

fn pairs(wanted: Regression) -> Accumulator {
    Accumulator::new(State::Regression(wanted, Box::default()))
}
