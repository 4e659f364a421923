//! Bearer tokens and TLS.

use anyhow::Result;
use tidemark_client::{Client, Code, Error, Options, Pull, WriteError};
use tidemark_lab::cluster::Extras;

use crate::{FIRST, shipment, start, without_retries};

#[tokio::test]
async fn a_secured_replica_needs_a_token_and_a_trusted_certificate() -> Result<()> {
    let cluster = start(1).await?;
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    let mut args = Vec::new();
    for (flag, contents) in [
        ("token-file", "read reader-0123456789abcdef\nwrite writer-0123456789abcdef\n".to_owned()),
        ("tls-cert", identity.cert.pem()),
        ("tls-key", identity.signing_key.serialize_pem()),
    ] {
        let path = cluster.dir().join(flag);
        std::fs::write(&path, contents)?;
        args.push(format!("--{flag}={}", path.display()));
    }
    cluster.set_extras(FIRST, Extras::args(args));
    cluster.restart(FIRST).await?;

    let url = format!("https://{}", cluster.address(FIRST));
    let with_token = |token: &str| {
        let (token, ca_pem) = (Some(token.into()), Some(identity.cert.pem().into()));
        Client::with_options([&url], Options { token, ca_pem, ..Options::default() })
    };
    let row = shipment("S1");
    let mut writer = with_token("writer-0123456789abcdef")?;
    writer.write([row.incr("scans", 1)]).await?;
    assert!(!format!("{writer:?}").contains("writer-"), "the token shows in logs");

    let mut reader = with_token("reader-0123456789abcdef")?;
    assert!(reader.get(&row, Pull::Recent).await?.value.is_some());
    let denied = reader.write([row.delete()]).await;
    assert!(matches!(denied, Err(WriteError::Refused(why)) if why.code() == Some(Code::Forbidden)));

    let stranger = with_token("guess")?.get(&row, Pull::Recent).await;
    assert_eq!(stranger.unwrap_err().code(), Some(Code::Unauthenticated));

    let untrusting = Client::with_options([&url], without_retries())?.write([row.delete()]).await;
    assert!(matches!(untrusting, Err(WriteError::Refused(Error::Unreachable { .. }))));
    Ok(())
}
