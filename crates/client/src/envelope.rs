//! Decoding a read's answer in one pass: the call's own fields, and those that every read has.
//!
//! `serde(flatten)` would do that too, but it loses raw values and 128-bit counters.

use std::fmt;
use std::marker::PhantomData;

use serde::de::value::{BorrowedStrDeserializer, MapAccessDeserializer};
use serde::de::{self, DeserializeSeed, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::vectors::SentVersion;

/// The answer to a read whose own fields make a `T`.
pub(crate) struct Envelope<T> {
    pub value: T,
    pub version: SentVersion,
    pub stale: bool,
    pub age_ms: u64,
    pub session: String,
}

/// Passes on the fields of an object, and keeps the common ones.
struct OwnFields<A> {
    all: A,
    version: Option<SentVersion>,
    stale: Option<bool>,
    age_ms: Option<u64>,
    session: Option<String>,
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for OwnFields<A> {
    type Error = A::Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, A::Error> {
        loop {
            match self.all.next_key()? {
                None => return Ok(None),
                Some("version") => self.version = self.all.next_value()?,
                Some("stale") => self.stale = self.all.next_value()?,
                Some("age_ms") => self.age_ms = self.all.next_value()?,
                Some("session") => self.session = self.all.next_value()?,
                Some(own) => return seed.deserialize(BorrowedStrDeserializer::new(own)).map(Some),
            }
        }
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, A::Error> {
        self.all.next_value_seed(seed)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Envelope<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Fields<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
            type Value = Envelope<T>;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("the answer to a read")
            }

            fn visit_map<A: MapAccess<'de>>(self, all: A) -> Result<Envelope<T>, A::Error> {
                let (version, stale, age_ms, session) = Default::default();
                let mut fields = OwnFields { all, version, stale, age_ms, session };
                let missing = <A::Error as de::Error>::missing_field;
                Ok(Envelope {
                    value: T::deserialize(MapAccessDeserializer::new(&mut fields))?,
                    version: fields.version.ok_or_else(|| missing("version"))?,
                    stale: fields.stale.ok_or_else(|| missing("stale"))?,
                    age_ms: fields.age_ms.ok_or_else(|| missing("age_ms"))?,
                    session: fields.session.ok_or_else(|| missing("session"))?,
                })
            }
        }

        deserializer.deserialize_map(Fields(PhantomData))
    }
}
