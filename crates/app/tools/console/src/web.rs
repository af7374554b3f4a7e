//! The web console: one page with everything in it, which asks for one overview after another.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, RawQuery, Request, State};
use axum::http::{HeaderName, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{Html, IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde::Serialize;
use tidepool_net::Secret;
use tidepool_server::{ClusterOptions, HttpCaller, Operator, ServerError};

use crate::history::History;
use crate::{Overview, login};

const HOT_PAGES_SHOWN: usize = 8;
const SESSIONS_PATIENCE: Duration = Duration::from_secs(5);
const POLICY: &str = "default-src 'self'; style-src 'self' 'unsafe-inline'; frame-ancestors 'none'";
const HEADERS: [(HeaderName, &str); 2] =
    [(header::CONTENT_SECURITY_POLICY, POLICY), (header::CACHE_CONTROL, "no-store")];
/// Long enough for the cluster to give up on a silent node, so that the next is asked.
const ROLE_PATIENCE: Duration = Duration::from_secs(5);
/// No longer than a shift.
const LOGIN_LIFE: Duration = Duration::from_hours(8);
/// Every wrong password takes this long, whatever was wrong, and they are tried one at a time.
const LOGIN_PAUSE: Duration = Duration::from_millis(100);
const MAX_FORM_BYTES: usize = 2048;

struct Console {
    options: ClusterOptions,
    secret: Secret,
    operator: Operator,
    login_turn: tokio::sync::Mutex<()>,
}

/// Every process serves these, so the console works for as long as anything does.
pub fn routes(options: &ClusterOptions) -> Result<Router, ServerError> {
    let (secret, operator) = (options.admission()?, Operator::new(options.clone())?);
    let console = Arc::new(Console {
        options: options.clone(),
        secret,
        operator,
        login_turn: Default::default(),
    });
    let file = |kind, text| get(async move || ([(header::CONTENT_TYPE, kind)], text));
    Ok(Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("web/console.html")))
        .route("/console.css", file("text/css", include_str!("web/console.css")))
        .route("/console.js", file("text/javascript", include_str!("web/console.js")))
        .route("/overview", get(overview))
        .route("/history", get(history))
        .route("/sessions", get(sessions))
        .route_layer(middleware::from_fn_with_state(console.clone(), require_login))
        .route("/login", get(log_in_by_link).post(log_in_by_password))
        .layer(DefaultBodyLimit::max(MAX_FORM_BYTES))
        .with_state(console))
}

/// Whether a password or a token that this caller sends stays off the network, or is encrypted on it.
fn is_private(caller: HttpCaller) -> bool {
    caller.is_encrypted || caller.address.ip().to_canonical().is_loopback()
}

fn login_page(caller: HttpCaller, complaint: &'static str) -> Response {
    let (disabled, complaint) = match is_private(caller) {
        true => ("", complaint),
        false => ("disabled", "To log in, open this same address with https://."),
    };
    let page = include_str!("web/login.html");
    let page = page.replace("{complaint}", complaint).replace("{disabled}", disabled);
    (StatusCode::UNAUTHORIZED, HEADERS, Html(page)).into_response()
}

fn admit(caller: HttpCaller, token: &str) -> Response {
    let secure = if caller.is_encrypted { "; Secure" } else { "" };
    let cookie = format!("tidepool={token}; HttpOnly; SameSite=Lax; Path=/{secure}");
    ([(header::SET_COOKIE, cookie)], Redirect::to("/")).into_response()
}

async fn log_in_by_link(
    State(console): State<Arc<Console>>,
    Extension(caller): Extension<HttpCaller>,
    RawQuery(query): RawQuery,
) -> Response {
    let token = query.as_deref().and_then(|query| query.strip_prefix("token="));
    let Some(token) = token.filter(|_| is_private(caller)) else {
        return login_page(caller, "");
    };
    if login::read(&console.secret, token).is_some() {
        tracing::info!(client = %caller.address, "console login with a link");
        return admit(caller, token);
    }
    tracing::warn!(client = %caller.address, reason = "a bad link", "console login failed");
    login_page(caller, "That link has expired, or is for another cluster.")
}

async fn log_in_by_password(
    State(console): State<Arc<Console>>,
    Extension(caller): Extension<HttpCaller>,
    form: Bytes,
) -> Response {
    if !is_private(caller) {
        return login_page(caller, "");
    }
    let field = |name| form_urlencoded::parse(&form).find(|it| it.0 == name).unwrap_or_default().1;
    let (user, password, client) = (field("user"), field("password"), caller.address);
    let _turn = console.login_turn.lock().await;
    let pause = tokio::time::sleep(LOGIN_PAUSE);
    let (reason, complaint) = match console.operator.console_verifier(&user, caller).await {
        Ok(Some(verifier)) if verifier.accepts(&password) => {
            let holder = login::Holder::new(&console.secret, &user, &verifier.0);
            tracing::info!(?user, %client, "console login");
            return admit(caller, &login::token_for(&console.secret, LOGIN_LIFE, &holder));
        }
        Ok(_) => (
            "a wrong user or password, no pg_monitor, or a login rule".to_owned(),
            "The user or the password is wrong, the user is not in pg_monitor, or the login rules want more.",
        ),
        Err(error) => (error.to_string(), "No node could check the password."),
    };
    tracing::warn!(?user, %client, reason, "console login failed");
    pause.await;
    login_page(caller, complaint)
}

async fn require_login(
    State(console): State<Arc<Console>>,
    Extension(caller): Extension<HttpCaller>,
    request: Request,
    next: Next,
) -> Response {
    let read =
        |cookie: &str| login::read(&console.secret, cookie.trim().strip_prefix("tidepool=")?);
    let cookies = request.headers().get(header::COOKIE).and_then(|cookies| cookies.to_str().ok());
    let holder = cookies.and_then(|cookies| cookies.split(';').find_map(read));
    let Some(holder) = holder.filter(|_| is_private(caller)) else { return login_page(caller, "") };
    if let Some(holder) = holder {
        let asking = console.operator.console_verifier(&holder.user, caller);
        match tokio::time::timeout(ROLE_PATIENCE, asking).await {
            Ok(Ok(now)) => {
                if !now.is_some_and(|it| holder.still_has(&console.secret, &it.0)) {
                    return login_page(caller, "");
                }
            }
            _ => {
                let complaint = "No node could check the login. `tidepool console` prints a link that needs none.";
                return (StatusCode::SERVICE_UNAVAILABLE, complaint).into_response();
            }
        }
    }
    (HEADERS, next.run(request).await).into_response()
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

async fn history(State(console): State<Arc<Console>>) -> Json<History> {
    Json(History::fetch(&console.operator).await)
}

/// The costliest statements, and who blocks whom.
async fn sessions(State(console): State<Arc<Console>>) -> Response {
    let asking = console.operator.query(include_str!("web/sessions.sql").to_owned());
    match tokio::time::timeout(SESSIONS_PATIENCE, asking).await {
        Ok(Ok(json)) => {
            ([(header::CONTENT_TYPE, "application/json")], json.concat()).into_response()
        }
        Ok(Err(error)) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()).into_response(),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "no node answers").into_response(),
    }
}

async fn hot_pages(operator: &Operator) -> Result<Vec<HotPage>, ServerError> {
    let (inventory, mut pages) = tokio::try_join!(operator.inventory(), operator.hot_pages())?;
    pages.sort_by_key(|(_, page)| std::cmp::Reverse(page.operations));
    let shown = pages.into_iter().take(HOT_PAGES_SHOWN).map(|(owner, hot)| HotPage {
        relation: inventory.names.get(&hot.page.tree).cloned().unwrap_or_default(),
        owner,
        operations: hot.operations,
        writes: hot.writes,
        transfers: hot.transfers,
        lock_wait_ms: hot.lock_wait.as_secs_f64() * 1e3,
    });
    Ok(shown.collect())
}
