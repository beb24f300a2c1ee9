//! Keeps the credentials of URLs out of messages.

/// Replaces credentials that cannot be omitted without changing a message's meaning.
const PLACEHOLDER: &str = "***@";

/// Returns `message` without the user name and password of `url`.
///
/// `url` need not be valid. The credentials extend to its last `@`, because a password may have an
/// unescaped `/`, `?`, `#` or `@`.
pub fn redact_credentials(message: &str, url: &str) -> String {
    let Some(end) = url.rfind('@').filter(|end| url[..*end].contains(':')) else {
        return message.to_owned();
    };
    let prefix = &url[..=end];
    let after_scheme = prefix.split_once(':').and_then(|(_, rest)| rest.strip_prefix("//"));
    message.replace(after_scheme.unwrap_or(prefix), PLACEHOLDER)
}

#[cfg(test)]
mod tests {
    use crate::ServerClient;

    #[tokio::test]
    async fn no_error_or_debug_form_has_credentials() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || listener.incoming().for_each(drop));
        for credentials in ["reader:secret", "secret", ":secret", "a:b@secret", "a:se%20secret"] {
            let server = ServerClient::new(&format!("http://{credentials}@{address}")).unwrap();
            assert_eq!(server.get_url(), format!("http://{address}"));
            let error = server.get_status().await.unwrap_err();
            let text = format!("{server:?} {error} {error:?}");
            assert!(!text.contains("secret"), "{text}");
        }
        for url in [
            "reader:secret@127.0.0.1",
            "reader:secret://@127.0.0.1",
            "ftp://reader:secret@127.0.0.1",
            "http:/reader:secret@127.0.0.1?",
            "http://reader:secret@127.0.0.1:99999",
            "http://reader:secret#secret@127.0.0.1",
            "http://reader:secret/secret@127.0.0.1",
            "http://reader:1/secret@127.0.0.1",
            "http://reader:a@secret/secret@127.0.0.1",
        ] {
            let text = format!("{:?}", ServerClient::new(url));
            assert!(!text.contains("secret") && text.contains("127.0.0.1"), "{text}");
        }
    }
}
