//! Concurrent `get`s share requests, and each still behaves as if it were alone.

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use tidemark_client::{Client, Code, Pull, RowId};
use tidemark_lab::cluster::Cluster;

use crate::{FIRST, SECOND, client, shipment, start};

const SESSIONS: usize = 200;

fn row(number: usize) -> RowId {
    shipment(&number.to_string())
}

/// Each of `sessions` reads its own row, all at once. Returns their counters.
async fn get_all(sessions: &mut [Client]) -> Vec<Result<Option<i128>, Option<Code>>> {
    let get = async |(number, db): (usize, &mut Client)| {
        let answer = db.get(&row(number), Pull::Recent).await.map_err(|error| error.code())?;
        Ok(answer.value.map(|row| row.counters["scans"]))
    };
    join_all(sessions.iter_mut().enumerate().map(get)).await
}

async fn reads_served(cluster: &Cluster) -> Result<usize> {
    let metrics = reqwest::get(format!("{}/metrics", cluster.url(FIRST))).await?.text().await?;
    let series = r#"tidemark_http_requests_total{call="read",code="ok"} "#;
    Ok(metrics.lines().find_map(|line| line.strip_prefix(series)).unwrap_or("0").parse()?)
}

#[tokio::test]
async fn cold_rows_and_then_warm_ones_are_right_and_the_warm_ones_take_few_requests() -> Result<()>
{
    let cluster = start(1).await?;
    let mut db = client(&cluster)?;
    let saved = db.write((1..SESSIONS).map(|it| row(it).incr("scans", it as i64))).await?;
    let expected = Vec::from_iter((0..SESSIONS as i128).map(|it| Ok((it > 0).then_some(it))));
    let mut sessions = vec![db; SESSIONS];
    assert_eq!(get_all(&mut sessions).await, expected);

    let before = reads_served(&cluster).await?;
    assert_eq!(get_all(&mut sessions).await, expected);
    assert!(reads_served(&cluster).await? - before < SESSIONS / 10);
    let get = async |db: &mut Client| db.get(&row(1), Pull::None).await;
    let answers = try_join_all(sessions.iter_mut().map(get)).await?;
    assert!(answers.iter().all(|answer| answer.version.includes(saved)));
    Ok(())
}

#[tokio::test]
async fn a_bad_token_fails_only_its_own_call_and_a_session_that_is_ahead_waits() -> Result<()> {
    let cluster = start(2).await?;
    let mut sessions = vec![Client::new([cluster.url(FIRST)])?; 10];
    get_all(&mut sessions).await;
    let mut writer = Client::new([cluster.url(SECOND)])?;
    writer.write([row(5).incr("scans", 1)]).await?;
    sessions[5] = sessions[5].resume(writer.session_token().unwrap());
    assert_eq!(get_all(&mut sessions).await[5], Ok(Some(1)));

    sessions[3] = sessions[3].resume("no-token");
    let mut expected = vec![Ok(None); 10];
    (expected[3], expected[5]) = (Err(Some(Code::Invalid)), Ok(Some(1)));
    assert_eq!(get_all(&mut sessions).await, expected);
    Ok(())
}

#[tokio::test]
async fn a_batch_moves_each_session_and_fails_over() -> Result<()> {
    let cluster = start(2).await?;
    let mut sessions = vec![client(&cluster)?; 10];
    get_all(&mut sessions).await;
    let mut new = Vec::from_iter(sessions.iter().map(|db| db.resume("")));
    get_all(&mut new).await;
    assert!(new.iter().all(|db| db.session_token().is_some()));

    cluster.kill(FIRST).await?;
    assert_eq!(get_all(&mut sessions).await, vec![Ok(None); 10]);
    Ok(())
}
