//! An S3 endpoint on loopback that keeps its objects in a directory, and injects faults.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};

pub struct Request {
    pub method: String,
    /// The object's name, or empty for a listing.
    pub name: String,
    pub body: Vec<u8>,
}

/// Returns the store's URL. `inject_fault` may change a request, or return the status that refuses it.
pub fn start_endpoint(
    directory: PathBuf,
    mut inject_fault: impl FnMut(&mut Request) -> Option<u16> + Send + 'static,
) -> String {
    fs::create_dir(&directory).unwrap();
    let credentials_path = directory.with_extension("credentials");
    fs::write(&credentials_path, "aws_access_key_id=test\naws_secret_access_key=test").unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, path) = (listener.local_addr().unwrap(), credentials_path.display());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            // A test may kill the client.
            _ = serve_request(stream, &directory, &mut inject_fault);
        }
    });
    format!("s3://bucket?endpoint=http://{address}&credentials_file={path}")
}

fn serve_request(
    stream: TcpStream,
    directory: &Path,
    inject_fault: &mut impl FnMut(&mut Request) -> Option<u16>,
) -> io::Result<()> {
    let mut reader = BufReader::new(&stream);
    let lines = (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
    let lines: Vec<_> = lines.collect();
    let (method, target) = lines
        .first()
        .and_then(|it| it.split_once(" /bucket/"))
        .ok_or(io::ErrorKind::InvalidData)?;
    let (name, query) = target.split_once('?').unwrap();
    let length = lines.iter().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |it| it.parse().unwrap())];
    reader.read_exact(&mut body)?;
    let mut request = Request { method: method.to_owned(), name: name.to_owned(), body };
    let path = directory.join(name);
    // All objects are shorter than one read, so a reply ignores the range.
    let (status, body) = match (inject_fault(&mut request), method) {
        (Some(status), _) => (status, Vec::new()),
        (None, "PUT") => {
            let temporary_path = directory.with_extension("upload");
            fs::write(&temporary_path, request.body).and(fs::rename(&temporary_path, path))?;
            (200, Vec::new())
        }
        (None, "DELETE") => (204, fs::remove_file(path).map(|()| Vec::new()).unwrap_or_default()),
        (None, _) if name.is_empty() => (200, format_listing(directory, query)?.into()),
        (None, _) => fs::read(path).map_or((404, "<Code>NoSuchKey</Code>".into()), |it| (200, it)),
    };
    let length = body.len();
    let head =
        format!("HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n");
    (&stream).write_all(&[head.as_bytes(), &body].concat())
}

fn format_listing(directory: &Path, query: &str) -> io::Result<String> {
    let prefix = query.split(['&', ' ']).find_map(|it| it.strip_prefix("prefix=")).unwrap_or("");
    let mut text =
        r#"<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">"#.to_owned();
    for name in fs::read_dir(directory)?.flatten().map(|it| it.file_name().into_string().unwrap()) {
        if name.starts_with(prefix) {
            text += &format!("<Contents><Key>{name}</Key></Contents>");
        }
    }
    Ok(text + "</ListBucketResult>")
}
