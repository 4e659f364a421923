//! Tells damage in the bucket from damage in transit.

use bytes::Bytes;

use crate::{Bucket, Error, ObjectKey, Result};

/// An object that fails its checksum is read until the same bytes come twice, at most this often.
pub(crate) const MAX_READS: usize = 4;

/// Decodes what `download` gives. Fails with [`Error::Corrupt`] only if the same damaged bytes come
/// twice in a row.
pub async fn decode_download<B: Clone + PartialEq, T, F: Future<Output = Result<B>>>(
    key: ObjectKey,
    download: impl Fn() -> F,
    decode: impl Fn(B) -> Result<T>,
) -> Result<T> {
    let mut damaged = None;
    for _ in 0..MAX_READS {
        let bytes = download().await?;
        match decode(bytes.clone()) {
            Err(Error::Corrupt { .. }) if damaged.as_ref() != Some(&bytes) => damaged = Some(bytes),
            decoded => return decoded,
        }
    }
    Err(never_the_same(key))
}

/// The decoded object at `key` and its bytes. Fails with [`Error::Corrupt`] only if the same
/// damaged bytes come twice and are the whole object, so that damage in transit is not mistaken for
/// damage in the bucket.
pub async fn read_confirmed<T>(
    bucket: &Bucket,
    key: ObjectKey,
    decode: impl Fn(Bytes) -> Result<T>,
) -> Result<Option<(T, Bytes)>> {
    let mut damaged = None;
    for _ in 0..MAX_READS {
        let Some(bytes) = bucket.get(key).await? else { return Ok(None) };
        match decode(bytes.clone()) {
            Ok(decoded) => return Ok(Some((decoded, bytes))),
            // Two answers can be truncated at the same place, so the size is compared too.
            Err(Error::Corrupt { .. })
                if damaged.as_ref() != Some(&bytes)
                    || bucket.head(key).await? != Some(bytes.len() as u64) =>
            {
                damaged = Some(bytes);
            }
            Err(error) => return Err(error),
        }
    }
    Err(never_the_same(key))
}

fn never_the_same(key: ObjectKey) -> Error {
    Error::Unreachable(format!("{key} has different bytes each time that it is read"))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use futures::FutureExt;
    use object_store::memory::InMemory;

    use super::*;
    use crate::Env;

    #[tokio::test]
    async fn a_download_is_damaged_only_if_the_same_bad_bytes_come_twice() {
        let key = ObjectKey::Manifest;
        let read = async |answers: [u8; MAX_READS]| {
            let next = Cell::new(0);
            let download = || async { Ok(answers[next.replace(next.get() + 1)]) };
            let decode = |it| if it == 0 { Ok(()) } else { Err(Error::corrupt(key, "not zero")) };
            (decode_download(key, download, decode).await, next.get())
        };
        assert!(matches!(read([1, 2, 3, 0]).await, (Ok(()), 4)));
        assert!(matches!(read([1, 1, 0, 0]).await, (Err(Error::Corrupt { .. }), 2)));
        assert!(matches!(read([1, 2, 3, 4]).await, (Err(Error::Unreachable(_)), 4)));
    }

    #[tokio::test]
    async fn two_answers_that_are_truncated_at_the_same_place_do_not_show_damage() {
        let bucket = Bucket::local(Arc::new(InMemory::new()), Env::system(0));
        let (key, answers) = (ObjectKey::Scratch(1), Cell::new(0));
        bucket.put(key, "wh".into()).await.unwrap();
        let decode = |bytes: Bytes| {
            // From now on the store answers with the whole object.
            if answers.replace(answers.get() + 1) == 1 {
                bucket.put(key, "whole".into()).now_or_never().unwrap().unwrap();
            }
            if bytes == "whole" { Ok(()) } else { Err(Error::corrupt(key, "it is truncated")) }
        };
        assert!(read_confirmed(&bucket, key, decode).await.unwrap().is_some());
    }
}
