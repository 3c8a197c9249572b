//! The page's files, which are built into the binary as they are. They hold nothing secret.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

/// The page loads from and connects to its own origin only, and may not be framed.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! part {
    ($name:literal, $kind:expr) => {
        (concat!("/console/", $name), $kind, include_str!(concat!("../../console/", $name)))
    };
}

/// Each one's path, content type and text.
const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("../../console/index.html")),
    part!("icon.svg", "image/svg+xml"),
    part!("style.css", "text/css; charset=utf-8"),
    part!("api.js", SCRIPT),
    part!("charts.js", SCRIPT),
    part!("dom.js", SCRIPT),
    part!("entity.js", SCRIPT),
    part!("main.js", SCRIPT),
    part!("panels.js", SCRIPT),
    part!("path.js", SCRIPT),
    part!("search.js", SCRIPT),
];

pub(crate) fn routes() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (CONTENT_TYPE, kind),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, text)))
    })
}
