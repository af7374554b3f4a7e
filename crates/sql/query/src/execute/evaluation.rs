//! Evaluating a statement's expressions, which may have to wait in the middle.
//!
//! An operator evaluates a row's expressions in a fixed order. When it comes back after a wait it goes
//! through them again, and all before the one that has waited are passed over. So it needs no note of how
//! far it got, provided that each result has a place of its own.

use std::cell::RefCell;

use tidepool_types::{Result, Value};

use super::run::Run;
use super::wait::{Halt, Step, Wait};
use crate::Host;
use crate::evaluate::{Answers, Inputs, Stop};
use crate::expr::{Deferred, Expr, Operation, Slot};
use crate::lists::Lists;

#[derive(Default)]
pub struct Evaluations<'p> {
    /// Of the one that is under way.
    answers: RefCell<Answers>,
    /// Those that wait, each for a subquery in which the one before it stands.
    suspended: Vec<Evaluation<'p>>,
    /// So many of them belong to steps further out than the present errand.
    set_aside: usize,
    pub lists: RefCell<Lists>,
}

struct Evaluation<'p> {
    expr: &'p Expr,
    /// `None` if it has only stumbled.
    needs: Option<&'p Deferred>,
    answers: RefCell<Answers>,
}

impl Evaluations<'_> {
    #[inline]
    pub fn is_resuming(&self) -> bool {
        self.suspended.len() > self.set_aside
    }

    pub fn set_aside(&mut self) -> usize {
        std::mem::replace(&mut self.set_aside, self.suspended.len())
    }

    /// `outer` is what [`Self::set_aside`] has returned.
    pub fn take_up(&mut self, outer: usize, goes_on: bool) {
        self.set_aside = outer;
        if !goes_on {
            self.suspended.truncate(outer);
        }
    }
}

impl<'p> Run<'p> {
    /// For the plan's own expressions.
    #[inline]
    fn inputs_with<'a>(&'a self, host: &'a dyn Host, answers: &'a RefCell<Answers>) -> Inputs<'a> {
        self.inputs(host).with_answers(answers).with_lists(&self.evaluations.lists)
    }

    /// `None` if the caller has had the value already, before a later expression made it wait.
    #[inline]
    fn value_once(&mut self, host: &dyn Host, expr: &'p Expr) -> Step<Option<Value>> {
        match expr {
            _ if self.evaluations.is_resuming() => self.resume(host, expr),
            Expr::Slot(slot) => Ok(Some(self.slots[slot.0].copied())),
            _ if self.stumbles() => Err(self.stumble(expr)),
            _ if self.station.is_some() => self.value_in_worker(host, expr).map(Some),
            _ => self.begin_evaluation(host, expr).map(Some),
        }
    }

    /// For a step that has only this expression.
    pub fn value(&mut self, host: &dyn Host, expr: &'p Expr) -> Step<Value> {
        Ok(self.value_once(host, expr)?.expect("no other expression has waited"))
    }

    #[inline]
    pub fn evaluate_to(&mut self, host: &dyn Host, expr: &'p Expr, place: &mut Value) -> Step<()> {
        if let Some(value) = self.value_once(host, expr)? {
            place.set(value);
        }
        Ok(())
    }

    #[inline]
    pub fn evaluate_each(
        &mut self,
        host: &dyn Host,
        exprs: impl IntoIterator<Item = &'p Expr>,
        places: &mut [Value],
    ) -> Step<()> {
        for (expr, place) in exprs.into_iter().zip(places) {
            self.evaluate_to(host, expr, place)?;
        }
        Ok(())
    }

    #[inline]
    pub fn fill(&mut self, host: &dyn Host, slot: Slot, expr: &'p Expr) -> Step<()> {
        if let Some(value) = self.value_once(host, expr)? {
            self.slots[slot.0].set(value);
        }
        Ok(())
    }

    /// A condition that is passed over is taken to hold. So nothing may be evaluated in the same step
    /// after one that does not.
    #[inline]
    pub fn all_hold(&mut self, host: &dyn Host, conditions: &'p [Expr]) -> Step {
        for condition in conditions {
            if !self.holds(host, condition)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn holds(&mut self, host: &dyn Host, condition: &'p Expr) -> Step {
        if self.evaluations.is_resuming() {
            return Ok(self.resume(host, condition)?.is_none_or(|value| value.is_true()));
        } else if self.stumbles() {
            return Err(self.stumble(condition));
        }
        match self.inputs_with(host, &self.evaluations.answers).truth(condition) {
            Ok(truth) => {
                self.evaluations.answers.get_mut().clear();
                Ok(truth == Some(true))
            }
            Err(stop) => Ok(self.deal_with(host, condition, stop)?.is_true()),
        }
    }

    fn value_in_worker(&mut self, host: &dyn Host, expr: &'p Expr) -> Step<Value> {
        let question = self.station.as_mut().and_then(|it| it.by_date.question(expr, &self.slots));
        let Some(question) = question else { return self.begin_evaluation(host, expr) };
        if let Some(known) = self.station().by_date.answer(&question) {
            return Ok(known);
        }
        self.begin_evaluation(host, expr)
            .inspect(|it| self.station_mut().by_date.keep(question, it))
    }

    fn begin_evaluation(&mut self, host: &dyn Host, expr: &'p Expr) -> Step<Value> {
        match self.inputs_with(host, &self.evaluations.answers).evaluate(expr) {
            Ok(value) => {
                self.evaluations.answers.get_mut().clear();
                Ok(value)
            }
            Err(stop) => self.deal_with(host, expr, stop),
        }
    }

    fn stumble(&mut self, expr: &'p Expr) -> Halt {
        self.evaluations.suspended.push(Evaluation { expr, needs: None, answers: <_>::default() });
        Halt::Wait
    }

    #[inline(never)]
    fn deal_with(&mut self, host: &dyn Host, expr: &'p Expr, stop: Stop<'p>) -> Step<Value> {
        let answers = std::mem::take(&mut self.evaluations.answers);
        match stop {
            Stop::Failed(error) => Err(error.into()),
            Stop::Needs(needs) => {
                self.go_on(host, Evaluation { expr, needs: Some(needs), answers }, false)
            }
        }
    }

    #[inline(never)]
    fn resume(&mut self, host: &dyn Host, expr: &'p Expr) -> Step<Option<Value>> {
        match self.evaluations.suspended.pop_if(|it| std::ptr::eq(it.expr, expr)) {
            Some(evaluation) => self.go_on(host, evaluation, true).map(Some),
            None => Ok(None),
        }
    }

    /// Finds the answer that the evaluator needs, and has it try again.
    fn go_on(
        &mut self,
        host: &dyn Host,
        mut evaluation: Evaluation<'p>,
        mut has_waited: bool,
    ) -> Step<Value> {
        loop {
            if let Some(needs) = evaluation.needs {
                let answers = evaluation.answers.get_mut();
                let answer = match self.answer(host, needs, answers, has_waited) {
                    Err(Halt::Wait) => {
                        self.evaluations.suspended.push(evaluation);
                        return Err(Halt::Wait);
                    }
                    answer => answer?,
                };
                match evaluation.expr {
                    Expr::Apply(Operation::Deferred(whole), _) if std::ptr::eq(whole, needs) => {
                        return Ok(answer);
                    }
                    _ => answers.record(needs, answer),
                }
            }
            match self.inputs_with(host, &evaluation.answers).evaluate(evaluation.expr) {
                Ok(value) => return Ok(value),
                Err(Stop::Failed(error)) => return Err(error.into()),
                Err(Stop::Needs(needs)) => (evaluation.needs, has_waited) = (Some(needs), false),
            }
        }
    }

    fn answer(
        &mut self,
        host: &dyn Host,
        deferred: &'p Deferred,
        answers: &mut Answers,
        has_waited: bool,
    ) -> Step<Value> {
        match deferred {
            Deferred::Subquery { id, volatile, .. } => {
                self.subquery_answer(host, (*id, *volatile), answers.arguments(), has_waited)
            }
            _ if has_waited => match std::mem::take(&mut self.wait) {
                Wait::Answered(answer) => Ok(answer),
                _ => unreachable!("the call was made"),
            },
            Deferred::NextValue(sequence)
                if !host.is_read_only()
                    && let Some(number) =
                        host.catalog_session().try_next_value(host.transaction(), sequence) =>
            {
                Ok(Value::Int(number))
            }
            _ => Err(self.halt_for(Wait::Call(deferred, answers.take_arguments()))),
        }
    }

    /// [`Self::value`], for an errand.
    pub async fn evaluate(&mut self, host: &mut dyn Host, expr: &'p Expr) -> Result<Value> {
        self.complete(host, |run, host| run.value(host, expr)).await
    }

    /// [`Self::all_hold`], for an errand.
    pub async fn check(&mut self, host: &mut dyn Host, conditions: &'p [Expr]) -> Result<bool> {
        self.complete(host, |run, host| run.all_hold(host, conditions)).await
    }
}
