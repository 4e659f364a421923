//! Sending a write again after its answer was lost, over both versions of HTTP.

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{Response, StatusCode};
use tidemark_client::{Client, Code, Options, WriteError, WriteOptions};
use tidemark_lab::cluster::Cluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use crate::{FIRST, SECOND, scans, shipment, start, without_retries};

/// What the client gets in place of its answer.
#[derive(Clone, Copy, Debug)]
enum Loss {
    HangUp,
    BadGateway,
    CutShort,
    /// HTTP/2 only.
    StreamReset,
}

#[tokio::test]
async fn a_saved_write_whose_answer_is_lost_is_sent_again_and_counts_once() -> Result<()> {
    let cluster = start(2).await?;
    let common = [Loss::HangUp, Loss::BadGateway, Loss::CutShort];
    let cases = common.into_iter().flat_map(|loss| [(true, loss), (false, loss)]);
    for (index, (http1, loss)) in cases.chain([(false, Loss::StreamReset)]).enumerate() {
        let row = shipment(&format!("S{index}"));
        let (url, proxy) = lose_one_answer(&cluster, http1, loss, false).await?;
        let options = Options { http1, ..Options::default() };
        let mut db = Client::with_options([url, cluster.url(SECOND)], options)?;

        let saved = db.write([row.incr("scans", 1)]).await?;
        assert!(saved.replayed, "the proxy did not pass the write on: {loss:?}, http1: {http1}");
        assert_eq!(scans(&mut db, &row).await?, 1, "{loss:?}, http1: {http1}");
        drop(db);
        proxy.await??;
    }
    Ok(())
}

#[tokio::test]
async fn an_unknown_write_carries_the_key_with_which_to_send_it_again() -> Result<()> {
    let cluster = start(2).await?;
    let cases = [(true, Loss::HangUp), (false, Loss::HangUp), (false, Loss::StreamReset)];
    for (index, (http1, loss)) in cases.into_iter().enumerate() {
        let (url, proxy) = lose_one_answer(&cluster, http1, loss, true).await?;
        let mut alone = Client::with_options([url], Options { http1, ..without_retries() })?;
        let (mut db, row) = (Client::new([cluster.url(SECOND)])?, shipment(&format!("S{index}")));
        let outcome = alone.write([row.incr("scans", 1)]).await;
        let Err(WriteError::Unknown { key, .. }) = outcome else { panic!("{outcome:?}") };
        proxy.await??;

        let options = WriteOptions { key: Some(key), ..WriteOptions::default() };
        // The proxy has gone, so this attempt is never sent. That says nothing of the first.
        let resent = alone.write_with([row.incr("scans", 1)], options.clone()).await;
        assert!(matches!(resent, Err(WriteError::Unknown { .. })), "{resent:?}");
        for token in ["malformed".into(), "x".repeat(1 << 20)] {
            let resent = db.resume(token).write_with([row.incr("scans", 1)], options.clone()).await;
            assert!(
                matches!(resent, Err(WriteError::Unknown { cause, .. }) if !cause.is_transient())
            );
        }
        db.write_with([row.incr("scans", 1)], options.clone()).await?;
        let other = db.write_with([row.incr("scans", 100)], options).await;
        assert!(
            matches!(other, Err(WriteError::Refused(why)) if why.code() == Some(Code::KeyReused))
        );
        assert_eq!(scans(&mut db, &row).await?, 1);
    }
    Ok(())
}

/// A proxy that passes one write to the first replica, loses its answer, and disconnects. Its task
/// fails unless the replica has answered.
async fn lose_one_answer(
    cluster: &Cluster,
    http1: bool,
    loss: Loss,
    is_alone: bool,
) -> Result<(String, JoinHandle<Result<()>>)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let replica = TcpStream::connect(cluster.address(FIRST)).await?;
    let proxy = tokio::spawn(async move {
        // The client's first request is not its write, but the question for its key's home.
        drop(listener.accept().await?);
        if is_alone {
            reject_empty_write(listener.accept().await?.0, http1).await?;
        }
        let client = listener.accept().await?.0;
        drop(listener);
        match http1 {
            true => lose_over_http1(client, replica, loss).await,
            false => lose_over_http2(client, replica, loss).await,
        }
    });
    Ok((url, proxy))
}

/// A client that no replica has told the time sends an empty write before the real one.
async fn reject_empty_write(mut client: TcpStream, http1: bool) -> Result<()> {
    const PROBLEM: &str = r#"{"code":"invalid","detail":"","outcome":"refused"}"#;
    if http1 {
        client.read_u8().await?;
        let head =
            format!("HTTP/1.1 400 \r\nconnection: close\r\ncontent-length: {}", PROBLEM.len());
        client.write_all(format!("{head}\r\n\r\n{PROBLEM}").as_bytes()).await?;
        tokio::io::copy(&mut client, &mut tokio::io::sink()).await?;
        return Ok(());
    }
    let mut client = h2::server::handshake(client).await?;
    let (_, mut respond) = client.accept().await.context("no request")??;
    client.graceful_shutdown();
    let mut body = respond.send_response(Response::builder().status(400).body(())?, false)?;
    body.send_data(Bytes::from_static(PROBLEM.as_bytes()), true)?;
    drop((body, respond));
    while let Some(Ok(_)) = client.accept().await {}
    Ok(())
}

async fn lose_over_http1(mut client: TcpStream, replica: TcpStream, loss: Loss) -> Result<()> {
    let (mut answer, mut request) = replica.into_split();
    tokio::select! {
        _ = tokio::io::copy(&mut client, &mut request) => anyhow::bail!("the client disconnected"),
        first_byte = answer.read_u8() => first_byte?,
    };
    let instead = match loss {
        Loss::HangUp | Loss::StreamReset => "",
        Loss::BadGateway => "HTTP/1.1 502 Bad Gateway\r\ncontent-length: 0\r\n\r\n",
        Loss::CutShort => "HTTP/1.1 200 OK\r\ncontent-length: 90\r\n\r\n{\"saved\":",
    };
    Ok(client.write_all(instead.as_bytes()).await?)
}

async fn lose_over_http2(client: TcpStream, replica: TcpStream, loss: Loss) -> Result<()> {
    let mut client = h2::server::handshake(client).await?;
    let (request, mut respond) = client.accept().await.context("no request")??;
    tokio::select! {
        _ = client.accept() => anyhow::bail!("the client did not wait for its answer"),
        status = forward(request, replica) => assert_eq!(status?, StatusCode::OK),
    }
    let head = |status| Response::builder().status(status).body(());
    match loss {
        Loss::HangUp => return Ok(()),
        Loss::BadGateway => drop(respond.send_response(head(502)?, true)?),
        Loss::CutShort => {
            let mut body = respond.send_response(head(200)?, false)?;
            body.send_data(Bytes::from_static(b"{\"saved\":"), true)?;
        }
        Loss::StreamReset => respond.send_reset(h2::Reason::INTERNAL_ERROR),
    }
    client.graceful_shutdown();
    while let Some(Ok(_)) = client.accept().await {}
    Ok(())
}

async fn forward(request: http::Request<h2::RecvStream>, replica: TcpStream) -> Result<StatusCode> {
    let (sender, connection) = h2::client::handshake(replica).await?;
    tokio::spawn(connection);
    let (head, mut body) = request.into_parts();
    let request = http::Request::from_parts(head, ());
    let (answer, mut stream) = sender.ready().await?.send_request(request, false)?;
    while let Some(chunk) = body.data().await {
        stream.send_data(chunk?, false)?;
    }
    stream.send_data(Bytes::new(), true)?;
    Ok(answer.await?.status())
}
