//! The dashboard: static files that read the public API from the browser.

use axum::{Router, http::header, routing::get};

/// Allows only this server's own files and API, and no conversion of strings to markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, media type and content of each file.
const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/dashboard/style.css", "text/css; charset=utf-8", include_str!("style.css")),
    ("/dashboard/icon.svg", "image/svg+xml", include_str!("icon.svg")),
    ("/dashboard/main.js", JAVASCRIPT, include_str!("main.js")),
    ("/dashboard/panels.js", JAVASCRIPT, include_str!("panels.js")),
    ("/dashboard/dag.js", JAVASCRIPT, include_str!("dag.js")),
    ("/dashboard/api.js", JAVASCRIPT, include_str!("api.js")),
    ("/dashboard/dom.js", JAVASCRIPT, include_str!("dom.js")),
    ("/dashboard/entries.js", JAVASCRIPT, include_str!("entries.js")),
    ("/dashboard/lookup.js", JAVASCRIPT, include_str!("lookup.js")),
    ("/dashboard/poller.js", JAVASCRIPT, include_str!("poller.js")),
];

/// Returns the routes of the dashboard's files.
pub(super) fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
