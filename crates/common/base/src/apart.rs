//! Keeping a large future's code out of its caller's.
//!
//! With a profile, the compiler inlines a whole chain of hot futures into one function. The time that it takes to
//! allocate registers grows with the square of that function's size (`journal/profile-guided-builds.md`).

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};

/// The same future, compiled as a function of its own.
pub fn apart<F: Future>(mut future: Pin<&mut F>) -> impl Future<Output = F::Output> {
    poll_fn(move |context| poll_apart(future.as_mut(), context))
}

#[inline(never)]
fn poll_apart<F: Future>(future: Pin<&mut F>, context: &mut Context<'_>) -> Poll<F::Output> {
    future.poll(context)
}

/// Awaits a future [`apart`].
#[macro_export]
macro_rules! await_apart {
    ($future:expr) => {{ $crate::apart(std::pin::pin!($future)).await }};
}
