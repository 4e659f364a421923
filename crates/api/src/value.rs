//! Turning a Rust value into JSON, or saying why JSON cannot hold it.
//!
//! `serde_json` writes NaN and infinity as `null`, and has no way to refuse them. So a serializer
//! that writes nothing looks for those first.

use serde::Serialize;
use serde::ser::{self, Error as _};
use serde_json::{Error, Value};
use tidemark_crdt::Json;

/// The JSON that reads back as `value`, or why there is none.
pub fn to_json(value: impl Into<Value> + Serialize) -> Result<Json, String> {
    value.serialize(FiniteCheck).map_err(|why| why.to_string())?;
    Json::of(&value.into()).map_err(|why| why.to_string())
}

/// Fails on a float that is not finite.
struct FiniteCheck;

/// Methods that accept their arguments, and return `$result`.
macro_rules! accept {
    ($result:tt: $type:ty => $($method:ident($($argument:ty),*)),*) => {$(
        fn $method(self, $(_: $argument),*) -> Result<$type, Error> {
            Ok($result)
        }
    )*};
}

/// Methods that check their last argument.
macro_rules! check_inner {
    ($receiver:ty => $($method:ident($($argument:ty),*)),*) => {$(
        fn $method<T: Serialize + ?Sized>(
            self: $receiver,
            $(_: $argument,)*
            inner: &T,
        ) -> Result<(), Error> {
            inner.serialize(FiniteCheck)
        }
    )*};
}

macro_rules! compounds {
    ($($name:ident { $($methods:tt)* })*) => {$(
        impl ser::$name for FiniteCheck {
            type Ok = ();
            type Error = Error;
            check_inner!(&mut Self => $($methods)*);
            accept!((): () => end());
        }
    )*};
}

impl ser::Serializer for FiniteCheck {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    fn serialize_f32(self, number: f32) -> Result<(), Error> {
        self.serialize_f64(number.into())
    }

    fn serialize_f64(self, number: f64) -> Result<(), Error> {
        match number.is_finite() {
            true => Ok(()),
            false => Err(Error::custom(format!("JSON cannot hold {number}"))),
        }
    }

    accept!((): () =>
        serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64),
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64),
        serialize_i128(i128), serialize_u128(u128), serialize_bool(bool), serialize_char(char),
        serialize_str(&str), serialize_bytes(&[u8]), serialize_none(), serialize_unit(),
        serialize_unit_struct(&str), serialize_unit_variant(&str, u32, &str));
    accept!(FiniteCheck: Self =>
        serialize_seq(Option<usize>), serialize_tuple(usize), serialize_map(Option<usize>),
        serialize_tuple_struct(&str, usize), serialize_tuple_variant(&str, u32, &str, usize),
        serialize_struct(&str, usize), serialize_struct_variant(&str, u32, &str, usize));
    check_inner!(Self =>
        serialize_some(), serialize_newtype_struct(&str), serialize_newtype_variant(&str, u32, &str));
}

compounds! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStruct { serialize_field(&str) }
    SerializeStructVariant { serialize_field(&str) }
}
