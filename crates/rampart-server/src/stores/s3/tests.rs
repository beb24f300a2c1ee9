use super::*;
use crate::stores::transfer::copy_object;
use std::io::{BufRead, BufReader, Read};
use std::net::{TcpListener, TcpStream};

const TEST_TIMEOUT: Duration = Duration::from_millis(200);

/// Keeps the credentials file of its store.
struct MockEndpoint {
    store: S3Store,
    _file: tempfile::NamedTempFile,
}

/// Calls `send_reply` with the index, the head and the connection of each request, on its own thread.
fn start_endpoint(
    send_reply: impl Fn(usize, &str, &mut BufReader<TcpStream>) + Send + Sync + 'static,
) -> MockEndpoint {
    let (listener, file) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, "aws_access_key_id=SECRETID\naws_secret_access_key=SECRETKEY").unwrap();
    let location = S3Location {
        bucket: "bucket".to_owned(),
        endpoint: format!("http://{}", listener.local_addr().unwrap()).parse().ok(),
        credentials_file: Some(file.path().into()),
        ..S3Location::default()
    };
    let send_reply = Arc::new(send_reply);
    std::thread::spawn(move || {
        for (index, stream) in listener.incoming().enumerate() {
            let (mut stream, send_reply) = (BufReader::new(stream.unwrap()), send_reply.clone());
            std::thread::spawn(move || {
                let lines = (&mut stream).lines().map_while(Result::ok);
                let head: String = lines.take_while(|line| !line.is_empty()).collect();
                assert!(head.contains("SECRETID"));
                send_reply(index, &head, &mut stream)
            });
        }
    });
    let mut store = S3Store::new(&location, None).unwrap();
    let spool_directory = std::env::temp_dir();
    store.upload = Some(UploadSettings { spool_directory, bytes_per_second: 1 << 20 });
    MockEndpoint { store, _file: file }
}

fn write_reply(stream: &mut BufReader<TcpStream>, status: u16, length: usize, body: &[u8]) {
    let head =
        format!("HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n");
    _ = stream.get_mut().write_all(&[head.as_bytes(), body].concat());
}

fn wait_for_close(stream: &mut BufReader<TcpStream>) {
    _ = io::copy(stream, &mut io::sink());
}

fn upload_bytes(store: &S3Store, byte_count: usize) -> io::Result<()> {
    let mut writer = store.create_object("segment")?;
    writer.append_bytes(&vec![0; byte_count])?;
    writer.commit_object()
}

#[test]
fn each_failure_has_its_cause_and_no_credentials() {
    for (reply, expected) in [
        ("HTTP/1.1 507 X\r\n\r\n<Code>XMinioStorageFull</Code>REQUEST", "the store is full"),
        ("HTTP/1.1 403 X\r\n\r\n<Code>QuotaExceeded</Code>", "the store is full"),
        ("HTTP/1.1 403 X\r\n\r\n<Code>REQUEST</Code>", "check the credentials"),
        ("HTTP/1.1 404 X\r\n\r\n<html>REQUEST</html>", "check endpoint"),
        ("HTTP/1.1 307 X\r\nLocation: /\r\n\r\n", "HTTP status 307"),
        ("HTTP/1.1 200 X\r\n\r\n0123456789", "ignores the Range header"),
        ("HTTP/1.1 206 X\r\nContent-Length: 5\r\n\r\n56", "reply is incomplete"),
        ("", "does not answer"),
    ] {
        let mut endpoint = start_endpoint(move |index, head, stream| {
            // The continuation of the incomplete reply gets no further byte.
            let reply = if index > 0 { reply.trim_end_matches("56") } else { reply };
            stream.get_mut().write_all(reply.replace("REQUEST", head).as_bytes()).unwrap()
        });
        endpoint.store.retry_duration = Duration::ZERO;
        let error = endpoint.store.read_object("shard-0-0", 5..10).unwrap_err();
        let message = format!("{error} {error:?}");
        assert!(message.contains(expected) && !message.contains("SECRET"), "{message}");
        assert_eq!(error.kind() == ErrorKind::StorageFull, expected.contains("full"));
    }
}

#[test]
fn a_read_survives_a_busy_endpoint_and_keeps_the_bytes_of_a_broken_reply() {
    let endpoint = start_endpoint(|index, head, stream| match index {
        0 => write_reply(stream, 503, 21, b"<Code>SlowDown</Code>"),
        1 => {}
        2 => write_reply(stream, 206, 5, b"56"),
        3 => write_reply(stream, 429, 0, b""),
        _ if head.contains("bytes=7-9") => write_reply(stream, 206, 3, b"789"),
        _ => write_reply(stream, 400, 0, b""),
    });
    assert_eq!(endpoint.store.read_object("segment", 5..10).unwrap().unwrap(), b"56789");
}

#[test]
fn a_silent_endpoint_times_out_whatever_the_size_of_the_request() {
    let requests: [fn(&S3Store) -> io::Result<()>; 4] = [
        |store| store.read_object("segment", 0..256 << 20).map(drop),
        |store| store.read_object("stalled-body", 0..256 << 20).map(drop),
        |store| store.list_objects("").map(drop),
        |store| upload_bytes(store, 1 << 20),
    ];
    for send_request in requests {
        let mut endpoint = start_endpoint(|_, head, stream| {
            if head.contains("stalled-body") {
                write_reply(stream, 206, 100, b"");
            }
            wait_for_close(stream)
        });
        (endpoint.store.inactivity_timeout, endpoint.store.retry_duration) =
            (TEST_TIMEOUT, Duration::ZERO);
        let started_at = Instant::now();
        let message = send_request(&endpoint.store).unwrap_err().to_string();
        assert!(message.contains("timed out") && started_at.elapsed().as_secs() < 25, "{message}");
    }
}

#[test]
fn an_upload_that_makes_progress_outlasts_the_timeout() {
    const BYTE_COUNT: usize = 3 << 20;
    let mut endpoint = start_endpoint(|_, head, stream| {
        assert!(head.contains(&format!("content-length: {BYTE_COUNT}")), "{head}");
        stream.read_exact(&mut vec![0; BYTE_COUNT]).unwrap();
        write_reply(stream, 200, 0, b"")
    });
    (endpoint.store.inactivity_timeout, endpoint.store.retry_duration) =
        (Duration::from_secs(1), Duration::ZERO);
    upload_bytes(&endpoint.store, BYTE_COUNT).unwrap();
}

#[test]
fn an_upload_fails_if_the_store_returns_other_bytes() {
    let endpoint = start_endpoint(|_, head, stream| match head.starts_with("PUT") {
        true => stream.read_exact(&mut [0; 3]).map(|()| write_reply(stream, 200, 0, b"")).unwrap(),
        false => write_reply(stream, 206, 3, b"abd"),
    });
    let store: Arc<dyn ObjectStore> = Arc::new(endpoint.store.clone());
    let message = copy_object(&b"abc"[..], &store, "segment").unwrap_err().to_string();
    assert!(message.contains("differs when it is read back"), "{message}");
}

#[test]
fn a_listing_may_have_any_namespace() {
    for attributes in [
        r#" xmlns="http://s3.amazonaws.com/doc/2006-03-01/""#,
        " xmlns='http://doc.s3.amazonaws.com/2006-03-01'",
        "",
    ] {
        let endpoint = start_endpoint(move |_, _, stream| {
            let body = format!(
                "<?xml version='1.0' encoding='UTF-8'?><ListBucketResult{attributes}>\
                 <Name>bucket</Name><IsTruncated>false</IsTruncated><Contents><Key>shard-0-0</Key>\
                 <Generation>1</Generation><Size>5</Size></Contents></ListBucketResult>"
            );
            write_reply(stream, 200, body.len(), body.as_bytes())
        });
        assert_eq!(endpoint.store.list_objects("").unwrap(), ["shard-0-0"], "{attributes}");
    }
    assert!(parse_listing("<html><body>ListBucketResult</body></html>").is_err());
}
