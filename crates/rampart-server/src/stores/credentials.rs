//! The credentials of an S3 store, from its file or from the environment and from nowhere else.

use anyhow::{Context as _, Result, bail, ensure};
use rusty_s3::Credentials;
use std::path::Path;

const NAMES: [&str; 3] = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];

/// Returns the first of the variables `names` that is not empty.
pub(super) fn read_variable(names: &[&str]) -> Option<String> {
    names.iter().find_map(|name| std::env::var(name).ok().filter(|value| !value.is_empty()))
}

/// Returns `None` for anonymous requests. No error has a value.
pub(super) fn read_credentials(file: Option<&Path>) -> Result<Option<Credentials>> {
    let Some(path) = file else { return build_credentials(NAMES.map(|it| read_variable(&[it]))) };
    let credentials = parse_credentials(&crate::files::read_text(path)?);
    credentials.map(Some).with_context(|| format!("{} is invalid", path.display()))
}

/// Accepts one profile of an AWS credentials file, or the assignments of an environment file.
fn parse_credentials(text: &str) -> Result<Credentials> {
    let mut values = [None, None, None];
    for (name, value) in text.lines().filter_map(|line| line.split_once('=')) {
        let name = name.trim().trim_start_matches("export ").trim();
        if let Some(index) = NAMES.iter().position(|it| it.eq_ignore_ascii_case(name)) {
            let value = value.trim().trim_matches(['"', '\'']).to_owned();
            let is_first = values[index].replace(value).is_none();
            ensure!(is_first, "it has {} twice; expected one profile", NAMES[index]);
        }
    }
    build_credentials(values)?.with_context(|| format!("it lacks {} and {}", NAMES[0], NAMES[1]))
}

fn build_credentials(values: [Option<String>; 3]) -> Result<Option<Credentials>> {
    Ok(match values {
        [Some(key), Some(secret), None] => Some(Credentials::new(key, secret)),
        [Some(key), Some(secret), Some(token)] => {
            Some(Credentials::new_with_token(key, secret, token))
        }
        [None, None, _] => None,
        _ => bail!("only one of {} and {} is set", NAMES[0], NAMES[1]),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_formats_give_the_same_credentials() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in [
            "[default]\naws_access_key_id = key\naws_secret_access_key = a/b=\n",
            "\u{feff}AWS_ACCESS_KEY_ID=key\r\n# AWS_ACCESS_KEY_ID=old\r\nAWS_SECRET_ACCESS_KEY=a/b=",
            "export AWS_ACCESS_KEY_ID=\"key\"\nexport AWS_SECRET_ACCESS_KEY='a/b='\n",
        ] {
            std::fs::write(file.path(), text).unwrap();
            let credentials = read_credentials(Some(file.path())).unwrap().unwrap();
            assert_eq!((credentials.key(), credentials.secret()), ("key", "a/b="), "{text}");
        }
    }

    #[test]
    fn errors_have_no_value() {
        for (text, expected) in [
            ("HIDDEN", "it lacks"),
            ("aws_secret_access_key=HIDDEN", "only one"),
            ("[a]\naws_access_key_id=HIDDEN\n[b]\naws_access_key_id=HIDDEN", "one profile"),
        ] {
            let message = parse_credentials(text).unwrap_err().to_string();
            assert!(message.contains(expected) && !message.contains("HIDDEN"), "{message}");
        }
    }
}
