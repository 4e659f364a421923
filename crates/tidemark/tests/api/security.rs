//! Tokens, TLS, the loopback rule, and clients that should not be there.

use std::fs;
use std::process::Command;

use serde_json::json;
use tidemark_lab::cluster::{Cluster, Extras, Node};

use crate::client::Client;
use crate::{BINARY, FIRST, config, eventually, file, set, start};

#[tokio::test]
async fn each_role_may_do_its_own_and_no_more() {
    let dir = tempfile::tempdir().unwrap();
    let tokens = file(dir.path(), "tokens", "read r-secret\nwrite w-secret\nadmin a-secret\n");
    let mut config = config(1, &["--token-file", &tokens, "--log-level", "trace"]);
    config.compactor = Extras::args(["--token-file", &tokens]);
    let cluster = Cluster::start(config).await.unwrap();
    let nobody = Client::of(&cluster, FIRST);
    let [reader, writer, admin, guesser] = ["r", "w", "a", "x"]
        .map(|role| nobody.with("Authorization", &format!("Bearer {role}-secret")));

    for stranger in [&nobody, &guesser] {
        for path in ["status", "digest", "tables/t/rows", "tables/t/watch", "no-such-call"] {
            let answer = stranger.get(&format!("/v1/{path}")).await;
            answer.problem(401, "unauthenticated");
            assert_eq!(answer.headers["www-authenticate"], "Bearer");
        }
        stranger.write(&[set("stranger", 1)]).await.refused(401, "unauthenticated");
    }
    for open in ["/healthz", "/readyz", "/metrics", "/openapi.json", "/"] {
        assert_eq!(nobody.get(open).await.status, 200, "{open}");
    }
    Client::of(&cluster, Node::Compactor(0))
        .get("/v1/status")
        .await
        .problem(401, "unauthenticated");

    reader.write(&[set("reader", 1)]).await.refused(403, "forbidden");
    writer.write(&[set("writer", 1)]).await.ok();
    admin.write(&[set("admin", 1)]).await.ok();
    writer.get("/v1/digest").await.problem(403, "forbidden");
    admin.get("/v1/digest").await.ok();
    assert_eq!(reader.keys().await, ["admin", "writer"]);

    let log = fs::read_to_string(cluster.log_path(FIRST)).unwrap();
    assert!(log.contains("listening") && !log.contains("-secret"));
    assert!(!nobody.get("/metrics").await.body.contains("-secret"));
}

#[tokio::test]
async fn a_server_with_a_certificate_accepts_only_tls() {
    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let cluster = Cluster::start(config(1, &[])).await.unwrap();
    let cert = file(cluster.dir(), "cert.pem", &issued.cert.pem());
    let key = file(cluster.dir(), "key.pem", &issued.signing_key.serialize_pem());
    cluster.set_extras(FIRST, Extras::args(["--tls-cert", &cert, "--tls-key", &key]));
    cluster.restart(FIRST).await.unwrap();

    let root = reqwest::Certificate::from_der(issued.cert.der()).unwrap();
    let https = reqwest::Client::builder().no_proxy().tls_certs_only([root]).build().unwrap();
    let url = format!("https://{}", cluster.address(FIRST));
    let write = json!({"ops": [set("S1", "v".repeat(60_000))]});
    eventually("a write is saved over TLS", async || {
        let answer = https.post(format!("{url}/v1/write")).json(&write).send().await;
        answer.is_ok_and(|answer| answer.status() == 200)
    })
    .await;
    let read = https.get(format!("{url}/v1/tables/t/rows/S1")).send().await.unwrap();
    assert!(read.text().await.unwrap().len() > 60_000);

    assert!(https.get(cluster.url(FIRST) + "/healthz").send().await.is_err());
    let silent = Client::of(&cluster, FIRST).connect().await.is_closed().await;
    assert!(silent, "a handshake that never begins must not hold its connection");
}

#[tokio::test]
async fn a_web_page_can_neither_write_nor_read_without_a_token() {
    let (cluster, program) = start(1, &[]).await;
    let local = program.with_host("localhost:7400");
    let rebound = program.with_host("evil.test:7400");
    for page in [
        local.with("Origin", "http://evil.test"),
        local.with("Origin", "http://localhost:3000").with("Sec-Fetch-Site", "same-site"),
        local.with("Origin", "null"),
        rebound.with("Origin", "http://evil.test:7400"),
    ] {
        page.write(&[set("page", 1)]).await.refused(403, "forbidden");
    }
    for path in ["/v1/tables/t/rows", "/v1/tables/t/watch", "/metrics", "/"] {
        rebound.get(path).await.problem(403, "forbidden");
    }
    let compactor = Client::of(&cluster, Node::Compactor(0)).with_host("evil.test:7400");
    compactor.get("/v1/status").await.problem(403, "forbidden");

    assert_eq!(local.with("Sec-Fetch-Site", "cross-site").get("/").await.status, 200);
    local.with("Origin", "http://localhost:7400").write(&[set("console", 1)]).await.ok();
    let curl = local.with("Content-Type", "application/x-www-form-urlencoded");
    curl.write(&[set("curl", 1)]).await.ok();
    assert_eq!(program.keys().await, ["console", "curl"]);
}

#[tokio::test]
async fn only_the_allowed_origins_may_call_and_read_the_answers() {
    const ALLOW: &str = "access-control-allow-origin";
    let dir = tempfile::tempdir().unwrap();
    let tokens = file(dir.path(), "tokens", "write secret");
    let origins = ["--allow-origin=https://App.test/", "--allow-origin=http://localhost:3000"];
    let (_cluster, program) = start(1, &["--token-file", &tokens, origins[0], origins[1]]).await;
    let preflight = async |page: &Client| {
        let asking = page.with("Access-Control-Request-Method", "POST");
        asking.send(asking.request("OPTIONS", "/v1/write", "")).await
    };
    for origin in ["https://app.test", "http://localhost:3000"] {
        let page = program.with("Origin", origin).with("Sec-Fetch-Site", "cross-site");
        let asked = preflight(&page).await;
        assert!(asked.headers["access-control-allow-headers"].contains("authorization"));
        let refused = page.write(&[set("no token", 1)]).await;
        let saved = page.with_token("secret").write(&[set("allowed", 1)]).await;
        for (answer, status) in [(asked, 204), (refused, 401), (saved, 200)] {
            assert_eq!((answer.status, &*answer.headers[ALLOW]), (status, origin));
        }
    }
    for origin in ["http://app.test", "https://app.test.evil.test", "http://localhost", "null"] {
        let page = program.with("Origin", origin).with_token("secret");
        for answer in [preflight(&page).await, page.write(&[set("other", 1)]).await] {
            answer.problem(403, "forbidden");
            assert!(!answer.headers.contains_key(ALLOW) && answer.headers["vary"] == "Origin");
        }
    }
    assert_eq!(program.with_token("secret").keys().await, ["allowed"]);
}

#[tokio::test]
async fn an_insecure_replica_takes_any_host_but_no_other_origin() {
    let (_cluster, client) = start(1, &["--insecure"]).await;
    let named = client.with_host("db.example.com:7400");
    named.write(&[set("program", 1)]).await.ok();
    let page = named.with("Origin", "http://evil.test");
    page.write(&[set("page", 1)]).await.refused(403, "forbidden");
}

#[tokio::test]
async fn connections_without_a_token_block_no_client() {
    let dir = tempfile::tempdir().unwrap();
    let tokens = file(dir.path(), "tokens", "write secret\n");
    let (_cluster, nobody) = start(1, &["--token-file", &tokens, "--max-connections", "64"]).await;
    let writer = nobody.with_host("db.example.com").with("Authorization", "Bearer secret");
    let write = writer.request(
        "POST",
        "/v1/write?timeout_ms=60000",
        json!({"ops": [set("k", 1)]}).to_string(),
    );
    let mut pooled = writer.connect().await;
    pooled.send(&write).await;
    pooled.answer().await.ok();

    let slow_body = nobody.request("POST", "/v1/write", "{}");
    let healthz = nobody.request("GET", "/healthz", "");
    for sent in [&b""[..], b"POST /v1/wr", &slow_body[..slow_body.len() - 1], &healthz] {
        let mut strangers = Vec::new();
        for _ in 0..400 {
            let mut stranger = nobody.connect().await;
            stranger.send(sent).await;
            strangers.push(stranger);
        }
        writer.send(&write).await.ok();
        pooled.send(&write).await;
        pooled.answer().await.ok();
    }
}

#[tokio::test]
async fn idle_connections_block_no_client_however_low_the_limit() {
    let dir = tempfile::tempdir().unwrap();
    let tokens = file(dir.path(), "tokens", "write secret\n");
    let (_cluster, nobody) = start(1, &["--token-file", &tokens, "--max-connections", "16"]).await;
    let reader = nobody.with("Authorization", "Bearer secret");
    let mut strangers = Vec::new();
    for count in [16, 48, 400] {
        for _ in 0..count {
            strangers.push(nobody.connect().await);
        }
        reader.get("/v1/status").await.ok();
    }
}

#[test]
fn an_unsafe_or_broken_setting_stops_the_start() {
    let dir = tempfile::tempdir().unwrap();
    let junk = file(dir.path(), "junk", "hunter2\n");
    let message = |role: &[&str], flags: &[&str]| {
        let mut command = Command::new(BINARY);
        command.args(role).args(["--bucket", "no-bucket", "--data"]).arg(dir.path()).args(flags);
        let output = command.output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    let (loopback, weak) = ("--listen=127.0.0.1:0", file(dir.path(), "weak", "admin hunter2\n"));
    for role in [&["replica", "--name=a", "--region=b"][..], &["compactor"]] {
        for (flags, advice) in [
            (&["--listen=0.0.0.0:0"][..], "--token-file"),
            (&["--listen=[::]:0"], "--insecure"),
            // An address of no machine: it passes the loopback rule, and then cannot be bound.
            (&["--listen=192.0.2.1:7400", "--insecure"], "cannot listen on"),
            (&[loopback, "--token-file", &junk], "line 1"),
            (&["--listen=0.0.0.0:0", "--token-file", &weak], "fewer than 16 characters"),
            (&[loopback, "--tls-cert", &junk], "--tls-key"),
            (&[loopback, "--tls-cert", &junk, "--tls-key", &junk], "no certificate"),
            (&[loopback], "s3://name/prefix"),
        ] {
            let message = message(role, flags);
            assert!(message.contains(advice) && !message.contains("hunter2"), "{message}");
        }
    }
}
