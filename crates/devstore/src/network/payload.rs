//! Receives a request's body. It is read whole before the simulated delay begins, so that the
//! request no longer depends on its connection.

use bytes::Bytes;
use http::{HeaderMap, header};
use http_body_util::BodyExt;
use hyper::body::Incoming;

const MAX_LENGTH: u64 = 1 << 30;

/// Past this many bytes a body is copied on another thread. Touching tens of megabytes of new
/// memory would delay this thread's other connections for tens of milliseconds.
const MAX_INLINE_COPY: usize = 1 << 20;

#[derive(Debug, PartialEq)]
pub enum Error {
    Interrupted,
    TooLarge,
    Malformed,
}

pub fn declared_length(headers: &HeaderMap) -> Option<u64> {
    headers.get(header::CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}

/// Returns the body's own bytes, and corrects `headers` if they came wrapped in chunks.
pub async fn receive(headers: &mut HeaderMap, mut body: Incoming) -> Result<Bytes, Error> {
    let expected = declared_length(headers).unwrap_or(0);
    if expected > MAX_LENGTH {
        return Err(Error::TooLarge);
    }

    let mut received = Vec::with_capacity(expected as usize);
    while let Some(frame) = body.frame().await {
        if let Ok(chunk) = frame.map_err(|_| Error::Interrupted)?.into_data() {
            received = append(received, chunk).await?;
        }
    }

    let signing = headers.remove("x-amz-content-sha256");
    if signing.is_some_and(|signing| signing.as_bytes().starts_with(b"STREAMING-")) {
        received = unwrap_chunks(&received).ok_or(Error::Malformed)?;
        headers.insert(header::CONTENT_LENGTH, received.len().into());
    }
    Ok(received.into())
}

async fn append(mut received: Vec<u8>, chunk: Bytes) -> Result<Vec<u8>, Error> {
    let length = received.len() + chunk.len();
    if length as u64 > MAX_LENGTH {
        return Err(Error::TooLarge);
    }
    let copy = move || {
        received.extend_from_slice(&chunk);
        received
    };
    if length <= MAX_INLINE_COPY {
        return Ok(copy());
    }
    tokio::task::spawn_blocking(copy).await.map_err(|_| Error::Interrupted)
}

/// How many keys a delete removes, given its body. A single delete has no body.
pub fn deleted_keys(body: &[u8]) -> u32 {
    String::from_utf8_lossy(body).matches("<Key>").count().max(1) as u32
}

/// Undoes the `aws-chunked` encoding, in which some SDKs sign a body piece by piece. `s3s` does
/// that only for requests whose signature it has checked.
fn unwrap_chunks(mut wrapped: &[u8]) -> Option<Vec<u8>> {
    let mut content = Vec::with_capacity(wrapped.len());
    loop {
        let line_end = wrapped.windows(2).position(|pair| pair == b"\r\n")?;
        let line = str::from_utf8(&wrapped[..line_end]).ok()?;
        let length = usize::from_str_radix(line.split(';').next()?, 16).ok()?;
        if length == 0 {
            return Some(content);
        }
        let (chunk, rest) = wrapped[line_end + 2..].split_at_checked(length)?;
        content.extend_from_slice(chunk);
        wrapped = rest.strip_prefix(b"\r\n")?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_lose_their_signatures_and_trailers() {
        let wrapped = b"3;chunk-signature=ab\r\nhi \r\n5\r\nthere\r\n0\r\nx-amz-sum:1\r\n\r\n";
        assert_eq!(unwrap_chunks(wrapped).unwrap(), b"hi there");
    }

    #[test]
    fn chunks_that_stop_short_are_refused() {
        assert_eq!(unwrap_chunks(b"5\r\nthe"), None);
        assert_eq!(unwrap_chunks(b"3\r\nthe\r\n"), None);
    }
}
