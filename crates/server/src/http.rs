//! `/ready` and `/metrics`, which need no login and reveal no row, beside the console, which does.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use tokio::net::TcpListener;

use crate::metrics::Exposition;

/// A process, as monitoring sees it.
pub(crate) trait Monitored: Send + Sync + 'static {
    /// Why it is not ready, if it is not.
    fn obstacle(&self) -> Option<String>;
    fn export(&self, metrics: &mut Exposition);
}

pub(crate) async fn serve(listener: TcpListener, process: Arc<dyn Monitored>, console: Router) {
    let routes = Router::new().route("/ready", get(ready)).route("/metrics", get(metrics));
    if let Err(error) = axum::serve(listener, routes.with_state(process).merge(console)).await {
        tracing::error!(%error, "stopped serving HTTP");
    }
}

async fn ready(State(process): State<Arc<dyn Monitored>>) -> impl IntoResponse {
    match process.obstacle() {
        None => (StatusCode::OK, "ready\n".to_owned()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}

async fn metrics(State(process): State<Arc<dyn Monitored>>) -> impl IntoResponse {
    let mut metrics = Exposition::default();
    metrics.gauge("ready", "Whether /ready says so.", u8::from(process.obstacle().is_none()));
    let seconds = crate::process::processor_time().as_secs_f64();
    metrics.counter("processor_seconds_total", "CPU time of the whole process.", seconds);
    process.export(&mut metrics);
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], metrics.into_text())
}
