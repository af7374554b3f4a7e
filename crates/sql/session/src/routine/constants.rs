//! The values of a routine's constant expressions, such as `IF feature_is_installed() THEN`.
//!
//! PostgreSQL calls an IMMUTABLE function with constant arguments when it plans an expression, and keeps
//! the plan for the session. Applications lean on that, and put slow lookups in such functions. Some also
//! read a setting there. So the values are kept for each session, though compiled routines are shared.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use tidepool_query::Expression;
use tidepool_types::Value;

const MAX_CONSTANTS: usize = 256;
const MAX_VALUE_BYTES: usize = 1024;

/// By the expression's address. DDL makes a new expression, and the old one keeps its address taken.
#[derive(Default)]
pub(crate) struct Constants(FxHashMap<*const Expression, (Rc<Expression>, Value)>);

impl Constants {
    pub fn get(&self, expression: &Rc<Expression>) -> Option<Value> {
        self.0.get(&Rc::as_ptr(expression)).map(|known| known.1.clone())
    }

    /// Forgets all, if the expressions that only it keeps alive may be larger than this.
    pub fn trim_to(&mut self, bytes: usize) {
        let own = self.0.values().filter(|known| Rc::strong_count(&known.0) == 1);
        if own.map(|known| known.0.size_bytes()).sum::<usize>() > bytes {
            self.0.clear();
        }
    }

    pub fn offer(&mut self, expression: &Rc<Expression>, value: &Value) {
        if expression.is_constant() && value.size_bytes() <= MAX_VALUE_BYTES {
            if self.0.len() == MAX_CONSTANTS {
                self.0.clear();
            }
            self.0.insert(Rc::as_ptr(expression), (expression.clone(), value.clone()));
        }
    }
}
