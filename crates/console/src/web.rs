//! The web console: one page with everything in it, which asks for one overview after another.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{RawQuery, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{Html, IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::Serialize;
use tidepool_net::Secret;
use tidepool_server::{ClusterOptions, Operator, ServerError};

use crate::{Overview, login};

const HOT_PAGES_SHOWN: usize = 8;
const POLICY: &str = "default-src 'self'; style-src 'self' 'unsafe-inline'; frame-ancestors 'none'";

struct Console {
    options: ClusterOptions,
    secret: Secret,
    operator: Operator,
}

/// Every process serves these, so the console works for as long as anything does.
pub fn routes(options: &ClusterOptions) -> Result<Router, ServerError> {
    let (secret, operator) = (options.admission()?, Operator::new(options.clone())?);
    let console = Arc::new(Console { options: options.clone(), secret, operator });
    let file = |kind, text| get(async move || ([(header::CONTENT_TYPE, kind)], text));
    Ok(Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("web/console.html")))
        .route("/console.css", file("text/css", include_str!("web/console.css")))
        .route("/console.js", file("text/javascript", include_str!("web/console.js")))
        .route("/overview", get(overview))
        .route_layer(middleware::from_fn_with_state(console.clone(), require_login))
        .route("/login", get(log_in))
        .with_state(console))
}

fn login_page() -> Response {
    (StatusCode::UNAUTHORIZED, Html(include_str!("web/login.html"))).into_response()
}

async fn log_in(State(console): State<Arc<Console>>, RawQuery(query): RawQuery) -> Response {
    let token = query.as_deref().and_then(|query| query.strip_prefix("token="));
    let Some(token) = token.filter(|token| login::is_valid(&console.secret, token)) else {
        return login_page();
    };
    let cookie = format!("tidepool={token}; HttpOnly; SameSite=Lax; Path=/");
    ([(header::SET_COOKIE, cookie)], Redirect::to("/")).into_response()
}

async fn require_login(
    State(console): State<Arc<Console>>,
    request: Request,
    next: Next,
) -> Response {
    let is_valid = |cookie: &str| {
        cookie
            .trim()
            .strip_prefix("tidepool=")
            .is_some_and(|it| login::is_valid(&console.secret, it))
    };
    let cookies = request.headers().get(header::COOKIE).and_then(|cookies| cookies.to_str().ok());
    if !cookies.is_some_and(|cookies| cookies.split(';').any(is_valid)) {
        return login_page();
    }
    let headers = [(header::CONTENT_SECURITY_POLICY, POLICY), (header::CACHE_CONTROL, "no-store")];
    (headers, next.run(request).await).into_response()
}

#[derive(Serialize)]
struct Page {
    #[serde(flatten)]
    overview: Overview,
    hot_pages: Vec<HotPage>,
}

#[derive(Serialize)]
struct HotPage {
    relation: String,
    owner: String,
    operations: u32,
    writes: u32,
    transfers: u32,
    lock_wait_ms: f64,
}

async fn overview(State(console): State<Arc<Console>>) -> Response {
    // The graphs must not wait for a node that is stuck.
    let hot_pages = tokio::time::timeout(Duration::from_secs(1), hot_pages(&console.operator));
    match tokio::join!(Overview::take(&console.options), hot_pages) {
        (Ok(overview), hot_pages) => {
            let hot_pages = hot_pages.ok().and_then(Result::ok).unwrap_or_default();
            Json(Page { overview, hot_pages }).into_response()
        }
        (Err(error), _) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()).into_response(),
    }
}

async fn hot_pages(operator: &Operator) -> Result<Vec<HotPage>, ServerError> {
    let ((_, names), mut pages) = tokio::try_join!(operator.inventory(), operator.hot_pages())?;
    pages.sort_by_key(|(_, page)| std::cmp::Reverse(page.operations));
    let shown = pages.into_iter().take(HOT_PAGES_SHOWN).map(|(owner, hot)| HotPage {
        relation: names.get(&hot.page.tree).cloned().unwrap_or_default(),
        owner,
        operations: hot.operations,
        writes: hot.writes,
        transfers: hot.transfers,
        lock_wait_ms: hot.lock_wait.as_secs_f64() * 1e3,
    });
    Ok(shown.collect())
}
