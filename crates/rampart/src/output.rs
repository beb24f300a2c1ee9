//! Results on stdout; errors and progress bars on stderr.

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rampart_client::{escape_text, redact_credentials};
use rampart_types::{Entry, EntryContent, EventHeader};
use serde::Serialize;
use std::{
    fmt::Display,
    io::{self, Write},
    process::ExitCode,
};

/// The exit code that a shell reports for a process that `SIGPIPE` has ended.
const CLOSED_PIPE_EXIT_CODE: u8 = 141;
const STDOUT_FAILURE: &str = "cannot write to standard output";

/// The output format that the user selected.
#[derive(Clone, Copy, Debug)]
pub struct Output {
    /// Whether `--json` was given.
    pub is_json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON with `--json`, and `text` otherwise.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        if self.is_json { print_line(serde_json::to_string(value)?) } else { print_line(text) }
    }

    /// Prints a line that is not part of the result. With `--json` it goes to stderr.
    pub fn print_note(self, text: impl Display) -> Result<()> {
        if self.is_json { Ok(writeln!(io::stderr(), "{text}")?) } else { print_line(text) }
    }

    /// Prints `error` with its causes and returns the exit code of a failed command.
    pub fn report_error(self, error: &anyhow::Error) -> ExitCode {
        let kind = error.downcast_ref().map(io::Error::kind);
        if kind == Some(io::ErrorKind::BrokenPipe) && error.downcast_ref() == Some(&STDOUT_FAILURE)
        {
            return CLOSED_PIPE_EXIT_CODE.into();
        }
        let message = format!("{error:#}");
        print_diagnostic(format_args!("error: {message}"));
        self.print_failure("command_failed", &message);
        ExitCode::FAILURE
    }

    /// Prints the result of a failed command, which only `--json` has.
    pub fn print_failure(self, code: &str, message: &str) {
        if self.is_json {
            let message = redact_arguments(message);
            let _ = print_line(serde_json::json!({ "code": code, "message": message }));
        }
    }
}

/// Returns `text` without the credentials of any URL among this process's arguments. An error can
/// quote an argument that is misplaced, as when a URL is given for a file.
fn redact_arguments(text: impl Display) -> String {
    std::env::args_os().fold(text.to_string(), |text, argument| {
        let argument = argument.to_string_lossy();
        let option_value = argument.split_once('=').map(|(_, value)| value);
        let urls = [&*argument].into_iter().chain(option_value);
        urls.fold(text, |text, url| redact_credentials(&text, url))
    })
}

/// Parses this process's arguments. Prints the help or the error and exits if they name no command.
pub fn parse_arguments<T: clap::Parser>(output: Output) -> T {
    T::try_parse().unwrap_or_else(|error| {
        if !error.use_stderr() {
            error.exit();
        }
        output.print_failure("invalid_arguments", error.to_string().trim_end());
        let _ = write!(io::stderr(), "{}", redact_arguments(&error));
        std::process::exit(error.exit_code())
    })
}

/// Prints one line on stdout. Unlike `println!`, it returns an error if the pipe is closed.
pub fn print_line(text: impl Display) -> Result<()> {
    // With one write, a reader such as `head` cannot close the pipe within a short result.
    io::stdout().write_all(format!("{text}\n").as_bytes()).context(STDOUT_FAILURE)
}

/// Prints `text` on stderr. It may quote a file or a server, so unprintable characters are escaped
/// and further lines are indented.
pub fn print_diagnostic(text: impl Display) {
    let lines: Vec<_> = redact_arguments(text).split('\n').map(escape_text).collect();
    // A write error cannot be reported anywhere, and must not change the exit code.
    let _ = writeln!(io::stderr(), "{}", lines.join("\n  "));
}

/// Returns a progress bar on stderr. It is hidden unless stderr is a terminal, and cleared on drop.
pub fn create_progress_bar(label: &'static str, length: u64) -> ProgressBar {
    let template = "{prefix:<20} [{bar:32}] {human_pos}/{human_len} {elapsed} {msg}";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(length)
        .with_style(style.progress_chars("=> "))
        .with_prefix(label)
        .with_finish(ProgressFinish::AndClear)
}

/// Returns one line about `entry`. The body is escaped, so that it cannot control a terminal.
pub fn describe_entry(entry: &Entry) -> String {
    let placement = format!("position {}, day {}", entry.position, entry.day);
    let EntryContent::Event { event, verdict } = &entry.content else {
        return format!("{placement}: day_end");
    };
    let EventHeader { kind, account, .. } = event.get_header();
    let account_prefix = &account.to_string()[..12];
    let body = match event.get_body() {
        [] if event.is_stub() => format!(" without its body of {} B", event.get_body_length()),
        [] => String::new(),
        body => format!(" {:?}", String::from_utf8_lossy(body)),
    };
    format!("{placement}: {kind}{body} by {account_prefix}, {verdict}")
}
