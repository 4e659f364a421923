//! What a [`Bucket`] makes of the answers of stores and of gateways, directly and through a proxy.

use std::sync::Arc;

use object_store::client::HttpRequestBody;
use object_store::multipart::MultipartStore;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use super::Verdict::{Conflict, Failed, Foreign, NoBucket, Refused, Served, Unavailable};
use super::*;
use crate::client::connect::Resources;
use crate::client::pool::tests::spawn;
use crate::client::variables::Variables;
use crate::{Bucket, Env, Error, Nonce, ObjectKey, Prefix};

const DATED: &str = "etag: \"1\"\nlast-modified: Fri, 15 Jan 2027 08:00:00 GMT";
const PAGE: &str = "<html><body>Back soon</body></html>";
const KEY: ObjectKey = ObjectKey::Scratch(1);

fn error(code: &str) -> String {
    format!("<?xml version='1.0' encoding='UTF-8'?>\n<Error>\n<Code>{code}</Code></Error>\n")
}

fn listing(content: &str) -> String {
    format!("<ListBucketResult xmlns=\"x\"><Name>b</Name>{content}</ListBucketResult>")
}

/// The verdict on an answer to `request`, which is a method, a target and maybe an `If-None-Match`.
async fn verdict(request: &str, status: u16, headers: &str, body: &str) -> Verdict {
    let words = Vec::from_iter(request.split(' '));
    let mut request = http::Request::builder().method(words[0]).uri(words[1]);
    if let Some(&revision) = words.get(2) {
        request = request.header(IF_NONE_MATCH, revision);
    }
    let mut response = http::Response::builder().status(status);
    for (name, value) in headers.lines().filter_map(|line| line.split_once(": ")) {
        response = response.header(name, value);
    }
    let (request, head) = (request.body(HttpRequestBody::empty()), response.body(()));
    let chunks = futures::stream::iter([Ok(Bytes::from(body.to_owned()))]);
    check(&request.unwrap(), &mut head.unwrap().into_parts().0, chunks).await.unwrap().verdict
}

#[tokio::test]
async fn the_answers_of_s3_azure_and_google_are_understood() {
    let (list, azure_list) = ("GET /b?list-type=2", "GET /c?restype=container&comp=list");
    let more = "<IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>";
    let of_logs = listing(&format!("<Prefix>a &amp;/logs/</Prefix>{more}"));
    let sniffed = format!("{DATED}\ncontent-type: text/plain\nx-amz-request-id: 1");
    for (request, status, headers, body, expected) in [
        ("GET /b/k", 200, DATED, "bytes", Served),
        ("GET /b/k", 206, &sniffed, "bytes", Served),
        ("GET /b/k", 404, "", &error("NoSuchKey"), Served),
        ("GET /b/k", 404, "x-ms-error-code: BlobNotFound", "", Served),
        ("GET /b/k", 404, "", &error("NoSuchBucket"), NoBucket),
        ("GET /b/k", 404, "x-ms-error-code: ContainerNotFound", "", NoBucket),
        ("GET /b/k \"1\"", 304, DATED, "", Served),
        ("GET /b/k \"1\"", 304, "x-ms-request-id: 1", "", Served),
        ("GET /b/k", 403, "", &error("AccessDenied"), Refused),
        ("GET /b/k", 416, "", &error("InvalidRange"), Refused),
        ("GET /b/k", 503, "", &error("SlowDown"), Refused),
        ("GET /b/k", 503, "", PAGE, Unavailable),
        ("GET /b/k", 500, "", &error("InternalError"), Failed),
        (
            "PUT /b/k",
            200,
            "etag: \"1\"\ncontent-type: text/html\nx-guploader-uploadid: 1",
            "",
            Served,
        ),
        ("PUT /b/k", 201, DATED, "", Served),
        ("PUT /b/k *", 412, "", &error("PreconditionFailed"), Served),
        ("PUT /b/k *", 409, "", &format!("\u{feff}{}", error("BlobAlreadyExists")), Served),
        ("PUT /b/k *", 409, "", &error("ConditionalRequestConflict"), Conflict),
        ("DELETE /b/k", 204, "", "", Served),
        ("POST /b?delete", 200, "", "<DeleteResult xmlns=\"x\"/>", Served),
        ("POST /c?comp=batch", 202, "content-type: multipart/mixed; boundary=a", "--a", Served),
        (list, 200, "", &listing("<IsTruncated>false</IsTruncated>"), Served),
        (list, 200, "", &listing(more), Served),
        ("GET /b?list-type=2&prefix=a+%26%2Flogs%2F", 200, "", &of_logs, Served),
        ("GET /b/k", 503, "", &error("SlowDownRead"), Refused),
        (azure_list, 200, "", "<EnumerationResults a=\"b\"><Blobs/></EnumerationResults>", Served),
    ] {
        let verdict = verdict(request, status, headers, body).await;
        assert_eq!(verdict, expected, "{request}: {status} {headers} {body}");
    }
}

#[tokio::test]
async fn answers_that_only_resemble_those_of_a_store_are_foreign() {
    let (list, last) = ("GET /b?list-type=2", listing("<IsTruncated>false</IsTruncated>"));
    for (request, status, headers, body) in [
        ("GET /b/k", 200, "", "bytes"),
        ("GET /b/k", 200, &format!("{DATED}\ncontent-type: text/plain"), "Back soon"),
        ("GET /b/k", 404, "x-amz-request-id: 1", PAGE),
        ("GET /b/k", 404, "", &error("NoSuchVersion")),
        ("HEAD /b/k", 404, "x-amz-request-id: 1", ""),
        ("GET /b/k", 304, DATED, ""),
        ("GET /b/k \"2\"", 304, DATED, ""),
        ("GET /b/k \"1\"", 304, "", ""),
        ("PUT /b/k", 200, "", ""),
        ("PUT /b/k", 200, "etag: \"1\"\ncontent-type: text/html", ""),
        ("PUT /b/k", 202, DATED, ""),
        ("PUT /b/k", 200, DATED, &error("InternalError")),
        (list, 200, "", ""),
        (
            "GET /b?list-type=2&prefix=db%2Ftides%2F",
            200,
            "",
            &listing("<Prefix>db/logs/</Prefix><IsTruncated>false</IsTruncated>"),
        ),
        (list, 200, "", &error("InternalError")),
        (list, 200, "", last.trim_end_matches("</ListBucketResult>")),
        (list, 200, "", &listing("<IsTruncated>true</IsTruncated>")),
    ] {
        let verdict = verdict(request, status, headers, body).await;
        assert_eq!(verdict, Foreign, "{request}: {status} {headers} {body}");
    }
}

/// A server that gives every request the answer that `answer` makes from its first line. Returns its
/// URL.
async fn listen(answer: impl FnMut(&str) -> (u16, String, String) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer = Arc::new(Mutex::new(answer));
    spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (mut stream, answer) = (BufReader::new(stream), answer.clone());
            let serve = async move {
                let mut head = String::new();
                while !head.ends_with("\r\n\r\n") {
                    stream.read_line(&mut head).await.ok().filter(|&length| length > 0)?;
                }
                let length = head.lines().find_map(|it| it.strip_prefix("content-length: "));
                stream.read_exact(&mut vec![0; length.unwrap_or("0").parse().ok()?]).await.ok()?;
                let (status, headers, body) = answer.lock()(head.lines().next()?);
                let headers = String::from_iter(headers.lines().map(|it| format!("{it}\r\n")));
                let answer = format!(
                    "HTTP/1.1 {status} X\r\n{headers}date: Fri, 15 Jan 2027 08:00:00 GMT\r\n\
                     connection: close\r\ncontent-length: {}\r\n\r\n{body}",
                    body.len()
                );
                stream.write_all(answer.as_bytes()).await.ok()
            };
            spawn(async move { serve.await.unwrap_or_default() });
        }
    });
    url
}

/// A bucket that reaches such a server directly, and one for which it is a proxy.
async fn serve(answer: impl FnMut(&str) -> (u16, String, String) + Send + 'static) -> [Bucket; 2] {
    let url = listen(answer).await;
    let direct = vec![("AWS_ENDPOINT_URL", &*url)];
    let proxied = vec![("AWS_ENDPOINT_URL", "http://store.invalid"), ("AWS_PROXY_URL", &url)];
    [direct, proxied].map(|settings| {
        let mut variables = Variables::default();
        let plain = [("AWS_ALLOW_HTTP", "true"), ("AWS_SKIP_SIGNATURE", "true")];
        settings.iter().chain(&plain).for_each(|(name, value)| variables.set(name, value));
        let address = "s3://b/db".parse().unwrap();
        let resources = Resources::of_home(&address);
        let bucket = Bucket::connect_with(&variables, &address, resources, Env::system(0));
        bucket.unwrap().for_database(Nonce(1))
    })
}

async fn assert_nothing_is_believed(buckets: [Bucket; 2], what: &str) {
    for bucket in buckets {
        let results = tokio::join!(
            bucket.get(KEY),
            bucket.head(KEY),
            bucket.get_range(KEY, 0..4),
            bucket.create(KEY, "a".into()),
            bucket.put(KEY, "a".into()),
            bucket.list(Prefix::Tides, 1),
            bucket.delete(&[KEY]),
        );
        let (get, head, range, create, put, list, delete) = results;
        let errors = [get.err(), head.err(), range.err(), create.err(), put.err(), list.err()];
        for (number, error) in errors.into_iter().chain([delete.err()]).enumerate() {
            assert!(matches!(error, Some(Error::Unreachable(_))), "{what}, {number}: {error:?}");
        }
    }
}

#[tokio::test]
async fn no_request_takes_the_page_of_a_gateway_for_an_answer() {
    for status in [200, 304, 403, 404, 409, 412] {
        let page =
            move |_: &str| (status, format!("{DATED}\ncontent-type: text/html"), PAGE.into());
        assert_nothing_is_believed(serve(page).await, &status.to_string()).await;
    }
}

#[tokio::test]
async fn a_missing_bucket_is_not_a_missing_object() {
    let buckets = serve(|_| (404, String::new(), error("NoSuchBucket"))).await;
    assert!(matches!(buckets[0].manifest().await, Err(Error::Misconfigured(_))));
    assert_nothing_is_believed(buckets, "NoSuchBucket").await;
}

#[tokio::test]
async fn a_redirect_to_something_else_is_not_followed() {
    for status in [301, 302, 303, 307, 308] {
        let buckets = serve(move |request| match request.contains("/maintenance") {
            true => (200, DATED.into(), String::new()),
            false => (status, "location: /maintenance".into(), String::new()),
        });
        assert_nothing_is_believed(buckets.await, &status.to_string()).await;
    }
}

#[tokio::test]
async fn a_put_follows_a_redirect_to_another_host_but_not_in_a_circle() {
    let redirect = |to: String| {
        move |line: &str| {
            (307, format!("location: {to}{}", line.split(' ').nth(1).unwrap()), String::new())
        }
    };
    let [bucket, _] = serve(redirect(listen(|_| (200, DATED.into(), String::new())).await)).await;
    assert!(bucket.create(KEY, "a".into()).await.unwrap());
    assert_nothing_is_believed(serve(redirect(String::new())).await, "a circle").await;
}

#[tokio::test]
async fn a_conflict_is_tried_again() {
    let mut requests = 0;
    let [bucket, _] = serve(move |_| {
        requests += 1;
        match requests {
            1 => (409, String::new(), error("ConditionalRequestConflict")),
            _ => (200, DATED.into(), String::new()),
        }
    })
    .await;
    assert!(bucket.create(KEY, "a".into()).await.unwrap());

    let [bucket, _] = serve(|_| (409, String::new(), error("ConditionalRequestConflict"))).await;
    assert!(bucket.create(KEY, "a".into()).await.unwrap_err().is_conflict());
}

#[tokio::test]
async fn a_lasting_409_is_named_and_is_neither_a_race_nor_a_taken_key() {
    for code in ["BlobArchived", "ContainerDisabled", "InvalidBucketState"] {
        for bucket in serve(move |_| (409, String::new(), error(code))).await {
            let read = bucket.get(KEY).await.unwrap_err();
            for error in [read, bucket.create(KEY, "a".into()).await.unwrap_err()] {
                assert!(error.to_string().ends_with(code) && !error.is_conflict(), "{error}");
            }
        }
    }
}

#[tokio::test]
async fn an_empty_object_has_a_size() {
    let [bucket, _] = serve(|request| match request.starts_with("HEAD") {
        true => (200, DATED.into(), String::new()),
        false => (416, String::new(), error("InvalidRange")),
    })
    .await;
    assert_eq!(bucket.head(KEY).await.unwrap(), Some(0));
}

#[tokio::test]
async fn stray_names_are_left_out_of_listings() {
    let strays = ["", "/", "//x", "../1", "./1", "a&#1;", "a&#x0;", "a\n", "2/", "2 ", "notes"];
    let entries = strays.into_iter().chain(["1"]).map(|name| {
        format!(
            "<Contents><Key>db/scratch/{name}</Key><Size>0</Size>\
             <LastModified>2027-01-15T08:00:00Z</LastModified></Contents>"
        )
    });
    let folders = ["", "..", "0000000000000001"]
        .map(|name| format!("<CommonPrefixes><Prefix>db/logs/{name}/</Prefix></CommonPrefixes>"));
    let entries = String::from_iter(entries.chain(folders));
    let page = listing(&format!("<Prefix></Prefix><IsTruncated>false</IsTruncated>{entries}"));
    for bucket in serve(move |_| (200, String::new(), page.clone())).await {
        let listed = bucket.list(Prefix::Scratch, 100).await.unwrap();
        assert_eq!(Vec::from_iter(listed.iter().map(|it| it.key)), [KEY]);
        assert_eq!(Vec::from_iter(bucket.stored_databases().await.unwrap()), [Nonce(1)]);
    }
}

#[tokio::test]
async fn a_part_of_a_users_file_is_sent_again_if_the_store_asks_for_that() {
    let codes = [("RequestTimeout", true), ("IncompleteBody", true), ("InvalidArgument", false)];
    for (code, is_repeated) in codes {
        let mut failures = 2;
        let url = listen(move |_| {
            failures -= 1;
            if failures >= 0 {
                (400, String::new(), error(code))
            } else {
                (200, DATED.into(), String::new())
            }
        });
        let store = object_store::aws::AmazonS3Builder::new().with_endpoint(url.await);
        let store = store.with_bucket_name("b").with_allow_http(true).with_skip_signature(true);
        let context = super::super::tests::context(crate::StoreClock::new(Env::system(0)));
        let connector = super::super::Connector::UserFile { context, accepts_gzip: false };
        let store = store.with_http_connector(connector).build().unwrap();
        let sent = store.put_part(&"file".into(), &"1".into(), 0, "rows".into()).await;
        assert_eq!(sent.is_ok(), is_repeated, "{code}");
    }
}
