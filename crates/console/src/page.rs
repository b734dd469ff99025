//! The console's files, built into the program. They hold no data, so they need no token.

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    routing::get,
};

/// The browser itself then refuses anything from elsewhere, and any script in a key's name.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; form-action 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 7] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/console/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/console/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/console/chart.js", SCRIPT, include_str!("../page/chart.js")),
    ("/console/map.js", SCRIPT, include_str!("../page/map.js")),
    ("/console/dom.js", SCRIPT, include_str!("../page/dom.js")),
];

/// The page also needs `GET /v1/overview` and `GET /v1/requests/ID` from the same address.
pub fn page<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (CONTENT_TYPE, kind),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(move || async move { (headers, text) }))
    })
}
