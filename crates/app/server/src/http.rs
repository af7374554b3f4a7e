//! `/ready` and `/metrics`, which need no login and reveal no row, beside the console, which does.
//! The one port speaks both HTTP and HTTPS.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Router};
use futures_util::FutureExt;
use futures_util::future::join_all;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

use crate::metrics::Exposition;

const MAX_CONNECTIONS: usize = 128;
const PATIENCE: Duration = Duration::from_secs(30);
const SHORT_TROUBLE: Duration = Duration::from_secs(4);

/// The first byte that a client of TLS sends, and no client of HTTP.
const TLS_HANDSHAKE: u8 = 22;

/// Comes with every request.
#[derive(Clone, Copy)]
pub struct HttpCaller {
    pub address: SocketAddr,
    pub is_encrypted: bool,
}

/// A process, as monitoring sees it.
pub(crate) trait Monitored: Send + Sync + 'static {
    /// Why it is not ready, if it is not.
    fn obstacle(&self) -> Option<String>;
    /// Whether it wants no new clients, and yet finishes the transactions that it has.
    fn is_winding_down(&self) -> bool {
        false
    }
    /// Whether new clients wait in its socket's queue for a program that is about to serve them.
    fn is_changing_programs(&self) -> bool {
        false
    }
    /// Whether the last SIGHUP left it with an earlier secret or certificate.
    fn has_reload_failed(&self) -> bool {
        tidepool_net::has_reload_of_secrets_failed()
    }
    fn export(&self, metrics: &mut Exposition);
}

/// How long callers that were accepted may hold up the next program.
const LAST_CALL_PATIENCE: Duration = Duration::from_millis(500);

/// It serves on if this is dropped.
pub(crate) struct Server {
    stop: oneshot::Sender<()>,
    has_stopped: oneshot::Receiver<()>,
}

impl Server {
    /// Answers the callers that it has accepted. Later ones stay in the socket's queue, for the next program.
    pub async fn finish(self) {
        _ = self.stop.send(());
        _ = self.has_stopped.await;
    }
}

/// Anyone may call, so callers get a thread of their own, and only so much of it.
pub(crate) fn start(
    listener: TcpListener,
    process: Arc<dyn Monitored>,
    console: Router,
    mut tls: ServerConfig,
) -> io::Result<Server> {
    tls.alpn_protocols = vec![b"http/1.1".to_vec()];
    let tls = TlsAcceptor::from(Arc::new(tls));
    let routes = Router::new().route("/ready", get(ready)).route("/metrics", get(metrics));
    let routes = routes.layer(Extension(Arc::<LastGoodStatus>::default()));
    let routes = routes.with_state(process).merge(console);
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _within = runtime.enter();
        TcpListener::from_std(listener.into_std()?)?
    };
    let thread = std::thread::Builder::new().name("http".to_owned());
    let ((stop, must_stop), (stopped, has_stopped)) = (oneshot::channel(), oneshot::channel());
    thread.spawn(move || {
        runtime.block_on(serve(listener, routes, tls, must_stop));
        _ = stopped.send(());
    })?;
    Ok(Server { stop, has_stopped })
}

async fn serve(
    listener: TcpListener,
    routes: Router,
    tls: TlsAcceptor,
    must_stop: oneshot::Receiver<()>,
) {
    let mut must_stop = must_stop.fuse();
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    let room = tidepool_net::room_for_strangers(MAX_CONNECTIONS);
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            Ok(()) = &mut must_stop => break,
        };
        let Ok((stream, address)) = accepted else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        // The oldest makes room, so callers who say nothing can't keep a health check out.
        connections.retain(|connection| !connection.is_finished());
        if connections.len() == room {
            connections.pop_front().expect("they were counted").abort();
        }
        let connection = answer(stream, address, routes.clone(), tls.clone());
        connections.push_back(tokio::spawn(timeout(PATIENCE, connection)));
    }
    _ = timeout(LAST_CALL_PATIENCE, join_all(connections)).await;
}

async fn answer(
    stream: TcpStream,
    address: SocketAddr,
    routes: Router,
    tls: TlsAcceptor,
) -> Option<()> {
    let mut first = [0];
    stream.peek(&mut first).await.ok()?;
    let caller = HttpCaller { address, is_encrypted: first == [TLS_HANDSHAKE] };
    let service = TowerToHyperService::new(routes.layer(Extension(caller)));
    let mut http = http1::Builder::new();
    http.keep_alive(false);
    match caller.is_encrypted {
        true => http.serve_connection(TokioIo::new(tls.accept(stream).await.ok()?), service).await,
        false => http.serve_connection(TokioIo::new(stream), service).await,
    }
    .ok()
}

/// When the process last served or wound down, as far as anyone has asked.
type LastGoodStatus = Mutex<Option<(Instant, StatusCode)>>;

/// A balancer may ask for another status where it should keep the connections that it has. One that hangs up on them
/// as soon as a node is silent may also ask to hear nothing of short trouble, such as a recovery.
async fn ready(
    State(process): State<Arc<dyn Monitored>>,
    Extension(last_good): Extension<Arc<LastGoodStatus>>,
    address: axum::http::Uri,
) -> impl IntoResponse {
    let asks = |wish| address.query().is_some_and(|it| it.split('&').any(|it| it == wish));
    let obstacle = process.obstacle();
    let good = match obstacle {
        None => Some(StatusCode::OK),
        Some(_) => process.is_winding_down().then_some(StatusCode::NOT_FOUND),
    };
    let last_good = &mut *last_good.lock();
    *last_good = good.map(|it| (Instant::now(), it)).or(*last_good);
    let lately = last_good.filter(|it| asks("patient") && it.0.elapsed() < SHORT_TROUBLE);
    let soon = (asks("patient") && process.is_changing_programs()).then_some(StatusCode::OK);
    let status = good
        .or(soon)
        .or(lately.map(|it| it.1))
        .filter(|it| it.is_success() || asks("draining=404"));
    (
        status.unwrap_or(StatusCode::SERVICE_UNAVAILABLE),
        obstacle.unwrap_or("ready".to_owned()) + "\n",
    )
}

async fn metrics(State(process): State<Arc<dyn Monitored>>) -> impl IntoResponse {
    let mut metrics = Exposition::default();
    metrics.gauge("ready", "Whether /ready says so.", u8::from(process.obstacle().is_none()));
    let seconds = crate::process::processor_time();
    metrics.time_counter("processor_seconds_total", "CPU time of the whole process.", seconds);
    let (name, help) =
        (crate::status::RELOAD_FAILED, "Whether the last SIGHUP found a file unusable.");
    metrics.gauge(name, help, process.has_reload_failed());
    process.export(&mut metrics);
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], metrics.into_text())
}
