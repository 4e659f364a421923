//! Reading a span of old tides, from packs or from their slots.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tidemark_bucket::format::{Pack, Tide, TideHeader, TideId};
use tidemark_bucket::{Error as BucketError, Result as BucketResult};
use tidemark_crdt::{Span, TideNo};
use tidemark_history::{pack, unswept};
use tidemark_places::Places;

use super::repeated;
use crate::{Error, Result};

/// Each read holds a pack in memory.
const PACK_CONCURRENCY: usize = 12;
const SLOT_CONCURRENCY: usize = 32;

/// Yields every tide of a span that has rows, and perhaps others, in order.
pub(crate) struct Tides {
    places: Places,
    /// What is left to read.
    span: Span,
    /// A tide at or after the end of the span, if `reading` does not reach that.
    head: Option<Arc<TideHeader>>,
    /// Packs are not read if all their tides have at most this time.
    skip_until_ms: Option<u64>,
    reading: BoxStream<'static, BucketResult<Tide>>,
    /// `reading` has the tides up to this one.
    reaches: TideNo,
    /// The tide after which an object was last found to be gone.
    gone_after: Option<TideNo>,
}

impl Tides {
    /// The tides of `span` in the chain of `head`.
    pub fn of_chain(places: &Places, head: &Arc<TideHeader>, span: Span) -> Self {
        assert!(span.upto <= head.tide, "tide {} is yet to come", span.upto);
        let all = Self::of_packs(places, Vec::new(), span);
        Self { head: Some(head.clone()), reaches: span.after, ..all }
    }

    /// The tides of `span`, all of which are in `packs`.
    pub fn of_packs(places: &Places, packs: Vec<Pack>, span: Span) -> Self {
        let (reading, reaches) = (read_packs(places, packs, span), span.upto);
        let (head, skip_until_ms, gone_after) = Default::default();
        Self { places: places.clone(), span, head, skip_until_ms, reading, reaches, gone_after }
    }

    /// The last tide before the first whose time is after `time_ms`, or else the last of the span.
    pub async fn last_until(mut self, time_ms: u64) -> Result<TideNo> {
        self.skip_until_ms = Some(time_ms);
        while let Some(tide) = self.next().await? {
            if tide.time_ms() > time_ms {
                return Ok(tide.header.tide - 1);
            }
        }
        Ok(self.span.upto)
    }

    /// Fails with [`Error::NotKept`] if the next tide is not kept any more.
    #[crate::boxed]
    pub async fn next(&mut self) -> Result<Option<Tide>> {
        while self.span.after < self.span.upto {
            match self.reading.next().await {
                Some(Ok(tide)) if tide.header.tide <= self.span.after => {}
                Some(Ok(tide)) if tide.header.tide > self.span.upto => break,
                Some(Ok(tide)) => {
                    self.span.after = tide.header.tide;
                    return Ok(Some(tide));
                }
                // A tide that has been swept meanwhile may be in a pack by now.
                Some(Err(BucketError::Gone(_))) => {
                    if self.gone_after.replace(self.span.after) == Some(self.span.after) {
                        return Err(self.not_kept());
                    }
                    self.open().await?;
                }
                Some(Err(error)) => return Err(error.into()),
                None if self.reaches > self.span.after => self.span.after = self.reaches,
                None => self.open().await?,
            }
        }
        self.span.after = self.span.upto;
        Ok(None)
    }

    async fn open(&mut self) -> Result<()> {
        let head = self.head.clone().ok_or_else(|| self.not_kept())?;
        let (places, span) = (self.places.clone(), self.span);
        let manifest = repeated(&places, || places.home().manifest()).await?.value;
        if let Some(mut listed) =
            repeated(&places, || pack::after(&places, &manifest, span.after)).await?
        {
            let mut packs = std::mem::take(&mut listed.packs);
            if let Some(time_ms) = self.skip_until_ms {
                // Only the first pack with a later tide is needed.
                packs = Vec::from_iter(packs.into_iter().find(|pack| pack.time_ms > time_ms));
            }
            self.reaches = listed.upto;
            // The stream holds the pin that lists the packs.
            self.reading = read_packs(&places, packs, span).inspect(move |_| _ = &listed).boxed();
            return Ok(());
        }
        let header =
            repeated(&places, || unswept::header_for(&places, head.clone(), span.after + 1))
                .await?;
        let header = header.ok_or_else(|| self.not_kept())?;
        self.reaches = header.tide.min(span.upto);
        let read = move |tide| {
            let id = TideId { term: header.term_of(tide).expect("the lineage has it"), tide };
            let (env, places) = (places.env(), places.clone());
            env.spawn(async move {
                repeated(&places, || unswept::read(&places, id))
                    .await?
                    .ok_or(BucketError::Gone(id.key()))
            })
        };
        let numbers = stream::iter(span.after + 1..=self.reaches);
        self.reading = numbers.map(read).buffered(SLOT_CONCURRENCY).boxed();
        Ok(())
    }

    fn not_kept(&self) -> Error {
        Error::NotKept(format!("tide {} is no longer kept", self.span.after + 1))
    }
}

fn read_packs(
    places: &Places,
    mut packs: Vec<Pack>,
    span: Span,
) -> BoxStream<'static, BucketResult<Tide>> {
    packs.retain(|pack| pack.span.upto > span.after && pack.span.after < span.upto);
    let places = places.clone();
    let read = move |pack: Pack| {
        let (env, places) = (places.env(), places.clone());
        env.spawn(async move { repeated(&places, || pack::read(&places, &pack)).await })
    };
    let packs = stream::iter(packs).map(read).buffered(PACK_CONCURRENCY);
    packs.map_ok(|tides| stream::iter(tides).map(Ok)).try_flatten().boxed()
}
