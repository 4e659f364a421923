//! SIGHUP, which reloads tokens and certificates.

use nix::sys::signal::Signal;
use serde_json::json;
use tidemark_lab::cluster::{Cluster, Extras, Node};

use crate::client::Client;
use crate::watch::Listener;
use crate::{FIRST, config, eventually, file, reload, set, start};

#[tokio::test]
async fn a_hangup_ends_no_server() {
    let (cluster, client) = start(1, &[]).await;
    cluster.signal(Node::Store, Signal::SIGHUP).unwrap();
    reload(&cluster, Node::Compactor(0)).await;
    reload(&cluster, FIRST).await;
    client.write(&[set("after", 1)]).await.ok();
    assert_eq!(cluster.crashed(), []);
}

#[tokio::test]
async fn exactly_the_watches_of_revoked_and_narrowed_tokens_end() {
    let dir = tempfile::tempdir().unwrap();
    let before = "write kept\nread widened prefix=k\nread revoked\nread narrowed\nwrite demoted\n";
    let after = "read new\nread widened\nwrite kept name=x\nread narrowed table=t\nread demoted\n";
    let (cluster, nobody) = start(1, &["--token-file", &file(dir.path(), "tokens", before)]).await;
    let watch = async |token| Listener::start(&nobody.with_token(token), "prefix=k").await;
    let lasting = [watch("kept").await, watch("widened").await];
    let ending = [watch("revoked").await, watch("narrowed").await, watch("demoted").await];
    let status = nobody.with_token("revoked").request("GET", "/v1/status", "");
    let mut pooled = nobody.connect().await;
    pooled.send(&status).await;
    pooled.answer().await.ok();

    file(dir.path(), "tokens", after);
    reload(&cluster, FIRST).await;
    nobody.with_token("kept").write(&[set("k", 1)]).await.ok();
    for mut listener in lasting {
        listener.change(|change| change["key"] == "k").await;
    }
    for mut listener in ending {
        assert_eq!(listener.next().await, None);
    }
    pooled.send(&status).await;
    pooled.answer().await.problem(401, "unauthenticated");
    nobody.with_token("demoted").write(&[set("x", 1)]).await.refused(403, "forbidden");
    assert_eq!(nobody.with_token("new").keys().await, ["k"]);
}

#[tokio::test]
async fn a_call_that_began_before_a_revocation_gains_nothing_after_it() {
    let dir = tempfile::tempdir().unwrap();
    let tokens = file(dir.path(), "tokens", "write old");
    let (cluster, nobody) = start(1, &["--token-file", &tokens]).await;
    let old = nobody.with_token("old");
    let write = old.begin_post("/v1/write?timeout_ms=60000", json!({"ops": [set("late", 1)]}));
    let mut write = write.await;
    let rows = json!({"rows": [{"table": "t", "key": "secret"}]});
    let mut read = old.begin_post("/v1/read?timeout_ms=60000", rows).await;

    file(dir.path(), "tokens", "write new");
    reload(&cluster, FIRST).await;
    nobody.with_token("new").write(&[set("secret", 1)]).await.ok();
    read.send("}").await;
    read.answer().await.problem(401, "unauthenticated");
    write.send("}").await;
    write.answer().await.refused(503, "unavailable");
    assert_eq!(nobody.with_token("new").keys().await, ["secret"]);
}

#[tokio::test]
async fn a_bad_token_file_still_revokes_and_says_why() {
    let dir = tempfile::tempdir().unwrap();
    let tokens = file(dir.path(), "tokens", "read old");
    let (cluster, nobody) = start(1, &["--token-file", &tokens]).await;
    let status = async |token| nobody.with_token(token).get("/v1/status").await;
    for (text, why) in [
        (Some("read kept\nread other table="), "line 2: `table=` is empty"),
        (Some("read kept\nread old tables=t"), "line 2: word 3"),
        (Some("read \"hunter2\""), "line 1: the token is in quotes"),
        (Some("read kept\nread hunter2\nadmin hunter2"), "line 2 and line 3"),
        (Some("# read old"), "no tokens"),
        (None, "No such file"),
    ] {
        file(dir.path(), "tokens", "read old\nread kept");
        reload(&cluster, FIRST).await;
        status("old").await.ok();
        match text {
            Some(text) => drop(file(dir.path(), "tokens", text)),
            None => std::fs::remove_file(&tokens).unwrap(),
        }
        reload(&cluster, FIRST).await;
        assert!(cluster.log(FIRST).contains(why), "{why}: {}", cluster.log_tail(FIRST));
        assert_eq!(nobody.metric("tidemark_reload_errors").await, Some(1.0));
        status("old").await.problem(401, "unauthenticated");
        status("hunter2").await.problem(401, "unauthenticated");
        if text.is_some_and(|it| it.contains("kept")) {
            status("kept").await.ok();
        }
    }
    assert!(!cluster.log(FIRST).contains("hunter2"));

    file(dir.path(), "tokens", "read hunter2  # acme");
    reload(&cluster, FIRST).await;
    nobody.with_token("hunter2").get("/v1/status").await.ok();
    assert_eq!(nobody.metric("tidemark_reload_errors").await, Some(0.0));
}

#[tokio::test]
async fn a_certificate_is_renewed_once_its_key_is_there_too() {
    let cluster = Cluster::start(config(1, &[])).await.unwrap();
    let issue = || rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (old, new) = (issue(), issue());
    let cert = file(cluster.dir(), "cert.pem", &old.cert.pem());
    let key = file(cluster.dir(), "key.pem", &old.signing_key.serialize_pem());
    let tokens = file(cluster.dir(), "tokens", "read old");
    let flags = ["--tls-cert", &cert, "--tls-key", &key, "--token-file", &tokens];
    cluster.set_extras(FIRST, Extras::args(flags));
    cluster.restart(FIRST).await.unwrap();
    eventually("it listens", async || Client::of(&cluster, FIRST).is_listening().await).await;

    let url = format!("https://{}/v1/no-such-call", cluster.address(FIRST));
    let status_trusting = async |issued: &rcgen::Certificate| {
        let root = reqwest::Certificate::from_der(issued.der()).unwrap();
        let https = reqwest::Client::builder().no_proxy().tls_certs_only([root]).build().unwrap();
        https.get(&url).bearer_auth("old").send().await.ok().map(|it| it.status().as_u16())
    };
    let statuses = async || [status_trusting(&old.cert).await, status_trusting(&new.cert).await];
    assert_eq!(statuses().await, [Some(404), None]);

    file(cluster.dir(), "cert.pem", &new.cert.pem());
    file(cluster.dir(), "tokens", "read new");
    reload(&cluster, FIRST).await;
    assert!(cluster.log(FIRST).contains("--tls-key must be the key"));
    assert_eq!(statuses().await, [Some(401), None], "a bad certificate delays no revocation");

    file(cluster.dir(), "key.pem", &new.signing_key.serialize_pem());
    reload(&cluster, FIRST).await;
    assert_eq!(statuses().await, [None, Some(401)]);

    for year in [2000, 3000] {
        let mut dated = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        dated.not_before = rcgen::date_time_ymd(year, 1, 1);
        dated.not_after = rcgen::date_time_ymd(year, 2, 1);
        file(cluster.dir(), "cert.pem", &dated.self_signed(&new.signing_key).unwrap().pem());
        reload(&cluster, FIRST).await;
        assert_eq!(statuses().await, [None, Some(401)], "a certificate of {year} is in use");
    }
}
