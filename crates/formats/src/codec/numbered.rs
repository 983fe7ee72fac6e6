//! Writes MessagePack in which fields and variants go by their numbers.
//!
//! `rmp-serde` reads that as it is, but can write only names, or arrays that an older reader refuses
//! once they have grown.

use rmp::encode;
use serde::Serialize;
use serde::ser::{self, Error as _};
use std::io::Write;

pub use rmp_serde::encode::Error;

type Done = Result<(), Error>;

/// serde's own structs. They never grow, and it can't read their fields by number.
const FIXED: [Name; 6] =
    ["Duration", "Range", "RangeFrom", "RangeInclusive", "RangeTo", "SystemTime"];

pub struct Numbered<W> {
    out: W,
    /// Whether the next value is all that a `Some` holds.
    is_in_some: bool,
}

/// The rest of a list, a map or a struct.
pub struct Parts<'a, W> {
    out: &'a mut Numbered<W>,
    /// `None` where fields go by their places alone.
    next_field: Option<u32>,
}

fn length(length: Option<usize>) -> Result<u32, Error> {
    length.and_then(|it| it.try_into().ok()).ok_or(Error::UnknownLength)
}

impl<W: Write> Numbered<W> {
    pub fn new(out: W) -> Self {
        Self { out, is_in_some: false }
    }

    fn nil(&mut self) -> Done {
        if self.is_in_some {
            return Err(Error::custom("`Some(None)` and `Some(())` would be read as `None`"));
        }
        encode::write_nil(&mut self.out).map_err(Error::custom)
    }

    #[inline]
    fn number(&mut self, number: u32) -> Done {
        self.unsigned(number.into())
    }

    #[inline]
    fn unsigned(&mut self, value: u64) -> Done {
        match value {
            ..128 => encode::write_pfix(&mut self.out, value as u8).map_err(Error::custom),
            _ => Ok(encode::write_uint(&mut self.out, value).map(drop)?),
        }
    }

    /// A variant with contents is a map of one, from its number to them.
    #[inline]
    fn variant(&mut self, number: u32) -> Result<&mut Self, Error> {
        self.map(Some(1))?;
        self.number(number).map(|()| self)
    }

    #[inline]
    fn list(&mut self, items: Option<usize>) -> Result<Parts<'_, W>, Error> {
        encode::write_array_len(&mut self.out, length(items)?)?;
        self.is_in_some = false;
        Ok(Parts { out: self, next_field: None })
    }

    #[inline]
    fn map(&mut self, pairs: Option<usize>) -> Result<Parts<'_, W>, Error> {
        encode::write_map_len(&mut self.out, length(pairs)?)?;
        self.is_in_some = false;
        Ok(Parts { out: self, next_field: Some(0) })
    }
}

/// Each line is one of serde's methods: its name, its arguments and its result.
macro_rules! methods {
    ($this:ident, $result:ty; $($name:ident($($argument:tt: $type:ty),*) => $body:expr;)*) => {
        $(#[inline]
        fn $name($this $(, $argument: $type)*) -> $result {
            $body
        })*
    };
}

type Name = &'static str;

impl<'a, W: Write> ser::Serializer for &'a mut Numbered<W> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Parts<'a, W>;
    type SerializeTuple = Parts<'a, W>;
    type SerializeTupleStruct = Parts<'a, W>;
    type SerializeTupleVariant = Parts<'a, W>;
    type SerializeMap = Parts<'a, W>;
    type SerializeStruct = Parts<'a, W>;
    type SerializeStructVariant = Parts<'a, W>;

    methods! { self, Done;
        serialize_bool(value: bool) =>
            encode::write_bool(&mut self.out, value).map_err(Error::custom);
        serialize_u8(value: u8) => self.unsigned(value.into());
        serialize_u16(value: u16) => self.unsigned(value.into());
        serialize_u32(value: u32) => self.unsigned(value.into());
        serialize_u64(value: u64) => self.unsigned(value);
        serialize_u128(value: u128) => self.serialize_bytes(&value.to_be_bytes());
        serialize_i8(value: i8) => self.serialize_i64(value.into());
        serialize_i16(value: i16) => self.serialize_i64(value.into());
        serialize_i32(value: i32) => self.serialize_i64(value.into());
        serialize_i64(value: i64) => Ok(encode::write_sint(&mut self.out, value).map(drop)?);
        serialize_i128(value: i128) => self.serialize_bytes(&value.to_be_bytes());
        serialize_f32(value: f32) => Ok(encode::write_f32(&mut self.out, value)?);
        serialize_f64(value: f64) => Ok(encode::write_f64(&mut self.out, value)?);
        serialize_char(value: char) => self.serialize_str(value.encode_utf8(&mut [0; 4]));
        serialize_str(value: &str) => Ok(encode::write_str(&mut self.out, value)?);
        serialize_bytes(value: &[u8]) => Ok(encode::write_bin(&mut self.out, value)?);
        serialize_none() => self.nil();
        serialize_unit() => self.nil();
        serialize_unit_struct(_: Name) => self.nil();
        serialize_unit_variant(_: Name, number: u32, _: Name) => self.number(number);
    }

    methods! { self, Result<Parts<'a, W>, Error>;
        serialize_seq(items: Option<usize>) => self.list(items);
        serialize_tuple(items: usize) => self.list(Some(items));
        serialize_tuple_struct(_: Name, items: usize) => self.list(Some(items));
        serialize_tuple_variant(_: Name, number: u32, _: Name, items: usize) =>
            self.variant(number)?.list(Some(items));
        serialize_map(pairs: Option<usize>) => self.map(pairs);
        serialize_struct(name: Name, fields: usize) =>
            if FIXED.contains(&name) { self.list(Some(fields)) } else { self.map(Some(fields)) };
        serialize_struct_variant(_: Name, number: u32, _: Name, fields: usize) =>
            self.variant(number)?.map(Some(fields));
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        self.is_in_some = true;
        value.serialize(&mut *self).map(|()| self.is_in_some = false)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Done {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        number: u32,
        _: Name,
        value: &T,
    ) -> Done {
        value.serialize(self.variant(number)?)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! lists {
    ($($kind:ident($($add:ident),*)),*) => {
        $(impl<W: Write> ser::$kind for Parts<'_, W> {
            type Ok = ();
            type Error = Error;

            $(#[inline]
            fn $add<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
                value.serialize(&mut *self.out)
            })*

            #[inline]
            fn end(self) -> Done {
                Ok(())
            }
        })*
    };
}

lists!(
    SerializeSeq(serialize_element),
    SerializeTuple(serialize_element),
    SerializeTupleStruct(serialize_field),
    SerializeTupleVariant(serialize_field),
    SerializeMap(serialize_key, serialize_value)
);

macro_rules! structs {
    ($($kind:ident),*) => {
        $(impl<W: Write> ser::$kind for Parts<'_, W> {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Done {
                self.next_field.map_or(Ok(()), |number| self.out.number(number))?;
                value.serialize(&mut *self.out)?;
                ser::$kind::skip_field(self, name)
            }

            #[inline]
            fn skip_field(&mut self, _: Name) -> Done {
                self.next_field = self.next_field.map(|number| number + 1);
                Ok(())
            }

            #[inline]
            fn end(self) -> Done {
                Ok(())
            }
        })*
    };
}

structs!(SerializeStruct, SerializeStructVariant);
