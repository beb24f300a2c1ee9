//! The status and the body with which a mock S3 endpoint on loopback answers every request of a read
//! and of a listing. Both must end, and a read returns no more than it has requested.

use rampart_core::ledger::ObjectStore;
use rampart_server::stores::StoreUrl;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, LazyLock, Mutex};
use tempfile::NamedTempFile;

const STATUSES: [u16; 8] = [200, 206, 403, 404, 416, 429, 500, 507];

static REPLY: Mutex<Vec<u8>> = Mutex::new(Vec::new());
static STORE: LazyLock<(Arc<dyn ObjectStore>, NamedTempFile)> = LazyLock::new(|| {
    let (listener, credentials) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), NamedTempFile::new().unwrap());
    std::fs::write(&credentials, "AWS_ACCESS_KEY_ID=key\nAWS_SECRET_ACCESS_KEY=secret").unwrap();
    let (address, path) = (listener.local_addr().unwrap(), credentials.path().display());
    let url = format!("s3://bucket/prefix?endpoint=http://{address}&credentials_file={path}");
    std::thread::spawn(move || {
        listener
            .incoming()
            .flatten()
            .for_each(|stream| drop(std::thread::spawn(|| serve_requests(stream))))
    });
    (url.parse::<StoreUrl>().unwrap().open_store(None).unwrap(), credentials)
});

fn serve_requests(stream: TcpStream) {
    let lines = BufReader::new(&stream).lines().map_while(Result::ok);
    for _ in lines.filter(String::is_empty) {
        _ = (&stream).write_all(&REPLY.lock().unwrap());
    }
}

pub fn check_input(input: &[u8]) -> bool {
    let [status_index, body @ ..] = input else { return false };
    let status = STATUSES[usize::from(*status_index) % STATUSES.len()];
    let head = format!("HTTP/1.1 {status} Mock\r\nContent-Length: {}\r\n\r\n", body.len());
    *REPLY.lock().unwrap() = [head.as_bytes(), body].concat();
    let object = STORE.0.read_object("shard-0-0", 5..1005);
    assert!(object.iter().flatten().all(|bytes| body.starts_with(bytes) && bytes.len() <= 1000));
    STORE.0.list_objects("shard-").is_ok() || object.is_ok()
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let build_listing = |fields: &str| {
        let namespace = "http://s3.amazonaws.com/doc/2006-03-01/";
        format!("<ListBucketResult xmlns=\"{namespace}\">{fields}</ListBucketResult>")
    };
    let object = "<Contents><Key>prefix/shard-0-0</Key><ETag>a</ETag>\
        <LastModified>2020-01-01T00:00:00Z</LastModified><Size>1</Size></Contents>";
    // The listing with this token never ends.
    let token = "<IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>";
    let error = "<Error><Code>NoSuchKey</Code></Error>".to_owned();
    [(0, build_listing(object)), (1, build_listing(token)), (3, error)]
        .map(|(status_index, body)| crate::prefix_selector(status_index, body))
        .into()
}
