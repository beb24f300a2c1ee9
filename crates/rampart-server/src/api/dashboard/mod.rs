//! The dashboard: static files that read the public API from the browser.

use super::reply::{self, Reply};
use rampart_types::api::Label;

/// Allows only this server's own files and API, and no conversion of strings to markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, media type and content of a file.
pub(super) struct File(&'static str, &'static str, &'static str);

static FILES: [File; 12] = [
    File("/", "text/html; charset=utf-8", include_str!("index.html")),
    File("/dashboard/style.css", "text/css; charset=utf-8", include_str!("style.css")),
    File("/dashboard/icon.svg", "image/svg+xml", include_str!("icon.svg")),
    File("/dashboard/main.js", JAVASCRIPT, include_str!("main.js")),
    File("/dashboard/panels.js", JAVASCRIPT, include_str!("panels.js")),
    File("/dashboard/dag.js", JAVASCRIPT, include_str!("dag.js")),
    File("/dashboard/api.js", JAVASCRIPT, include_str!("api.js")),
    File("/dashboard/dom.js", JAVASCRIPT, include_str!("dom.js")),
    File("/dashboard/entries.js", JAVASCRIPT, include_str!("entries.js")),
    File("/dashboard/lookup.js", JAVASCRIPT, include_str!("lookup.js")),
    File("/dashboard/poller.js", JAVASCRIPT, include_str!("poller.js")),
    File("/dashboard/summary.js", JAVASCRIPT, include_str!("summary.js")),
];

pub(super) fn find_file(path: &str) -> Option<&'static File> {
    FILES.iter().find(|File(file_path, ..)| *file_path == path)
}

impl File {
    pub fn build_reply(&self, label: Label) -> Reply {
        let Self(_, media_type, content) = *self;
        let headers = &[("Content-Security-Policy", CONTENT_SECURITY_POLICY)];
        Reply { headers, ..reply::build_reply(label, media_type, content) }
    }
}
