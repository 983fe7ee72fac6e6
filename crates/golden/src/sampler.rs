//! Makes up a value of any type. Its numbers all differ, and need their types' full width.
//!
//! On the way it notes the type's [`Shape`].

use crate::Shape;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::Deserialize;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, Deserializer, Visitor};
use std::collections::BTreeMap;
use tidewater_formats::cluster::{ClusterVersion, version_in_name};

/// How often an option or a list has something in it.
const FILLED: f64 = 0.75;

pub struct Sampler {
    random: StdRng,
    count: u8,
    last_flag: bool,
    place: Place,
    since: ClusterVersion,
    /// What has been found in each place, and in which version at the earliest.
    found: BTreeMap<(Place, Name), ClusterVersion>,
}

/// A type, and the variant and the field of it that are being made, each with its number.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    holder: Name,
    variant: Option<(usize, Name)>,
    field: Option<(usize, Name)>,
}

impl Sampler {
    pub fn make<T: Deserialize<'static>>(seed: u64) -> T {
        T::deserialize(&mut Self::new(seed)).unwrap()
    }

    /// All that so many values have between them.
    pub fn shape<T: Deserialize<'static>>(values: u64) -> Shape {
        let mut sampler = Self::new(0);
        (0..values).for_each(|_| drop(T::deserialize(&mut sampler).unwrap()));
        let describe = |((Place { holder, variant, field }, what), since)| {
            let parts = [variant, field].into_iter().flatten();
            let path = String::from_iter(parts.map(|(number, name)| format!(".{number}:{name}")));
            (format!("{holder}{path} has {what}").trim_start().to_string(), since)
        };
        sampler.found.into_iter().map(describe).collect()
    }

    fn new(seed: u64) -> Self {
        let (random, last_flag) = (StdRng::seed_from_u64(seed), seed.is_multiple_of(2));
        let (count, place, since, found) = Default::default();
        Self { random, count, last_flag, place, since, found }
    }

    fn note(&mut self, what: Name) {
        let since = self.found.entry((self.place, what)).or_insert(self.since);
        *since = self.since.min(*since);
    }

    /// Notes a type, and makes its contents.
    fn inside<T>(&mut self, holder: Name, make: impl FnOnce(&mut Self) -> T) -> T {
        let outer = (self.place, self.since);
        if let Some(since) = version_in_name(holder) {
            self.since = since.max(self.since);
        } else {
            self.note(holder);
            self.place = Place { holder, ..Place::default() };
        }
        let made = make(self);
        (self.place, self.since) = outer;
        made
    }

    fn next<T: From<u8>>(&mut self) -> T {
        self.count = self.count.wrapping_add(1);
        self.count.into()
    }

    /// Neighbours differ, so that swapping them shows.
    fn flag(&mut self) -> bool {
        self.last_flag = !self.last_flag;
        self.last_flag
    }

    /// It also reads as a span of time.
    fn text(&mut self) -> &'static str {
        format!("{}d", self.next::<u8>()).leak()
    }

    fn some(&mut self) -> Items<'_> {
        let left = self.random.random_bool(FILLED).into();
        self.exactly(left)
    }

    fn exactly(&mut self, left: usize) -> Items<'_> {
        Items { sampler: self, left, names: &[] }
    }

    fn named(&mut self, names: Names) -> Items<'_> {
        Items { sampler: self, left: names.len(), names }
    }
}

/// Each line is one of serde's methods: its name, its arguments before the visitor, and its result.
macro_rules! methods {
    (noted $this:ident, $visitor:ident; $($name:ident() => $body:expr;)*) => {
        methods! { $this, $visitor;
            $($name() => {
                $this.note(stringify!($name).trim_start_matches("deserialize_"));
                $body
            };)*
        }
    };
    ($this:ident, $visitor:ident; $($name:ident($($argument:tt: $type:ty),*) => $body:expr;)*) => {
        $(fn $name<V: Visitor<'static>>($this, $($argument: $type,)* $visitor: V)
            -> Result<V::Value, Error> {
            $body
        })*
    };
}

type Name = &'static str;
type Names = &'static [Name];

impl Deserializer<'static> for &mut Sampler {
    type Error = Error;

    methods! { noted self, visitor;
        deserialize_any() => visitor.visit_unit();
        deserialize_bool() => visitor.visit_bool(self.flag());
        deserialize_u8() => visitor.visit_u8(self.next());
        deserialize_u16() => visitor.visit_u16(1000 + self.next::<u16>());
        deserialize_u32() => visitor.visit_u32(100_000 + self.next::<u32>());
        deserialize_u64() => visitor.visit_u64(5_000_000_000 + self.next::<u64>());
        deserialize_u128() => visitor.visit_u128((1 << 100) + self.next::<u128>());
        deserialize_i32() => visitor.visit_i32(-100_000 - self.next::<i32>());
        deserialize_i64() => visitor.visit_i64(-5_000_000_000 - self.next::<i64>());
        deserialize_f32() => visitor.visit_f32(0.5 + self.next::<f32>());
        deserialize_f64() => visitor.visit_f64(0.5 + self.next::<f64>());
        deserialize_str() => visitor.visit_borrowed_str(self.text());
        deserialize_bytes() => visitor.visit_borrowed_bytes([self.next::<u8>(); 16].to_vec().leak());
        deserialize_byte_buf() => visitor.visit_bytes(self.text().as_bytes());
    }

    methods! { self, visitor;
        deserialize_string() => self.deserialize_str(visitor);
        deserialize_option() => match self.random.random_bool(FILLED) {
            true => visitor.visit_some(self),
            false => visitor.visit_none(),
        };
        deserialize_seq() => visitor.visit_seq(self.some());
        deserialize_map() => visitor.visit_map(self.some());
        deserialize_newtype_struct(name: Name) =>
            self.inside(name, |it| visitor.visit_newtype_struct(it));
        deserialize_tuple(items: usize) => visitor.visit_seq(self.exactly(items));
        deserialize_tuple_struct(name: Name, items: usize) =>
            self.inside(name, |it| visitor.visit_seq(it.exactly(items)));
        deserialize_struct(name: Name, fields: Names) =>
            self.inside(name, |it| visitor.visit_seq(it.named(fields)));
        deserialize_enum(name: Name, variants: Names) =>
            self.inside(name, |it| visitor.visit_enum(it.named(variants)));
    }

    serde::forward_to_deserialize_any! {
        <W: Visitor<'static>> i8 i16 char unit unit_struct identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The rest of a list, a map or a struct, or the variants to choose from.
struct Items<'a> {
    sampler: &'a mut Sampler,
    left: usize,
    names: Names,
}

impl de::SeqAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        if let Some(number) = self.names.len().checked_sub(left + 1) {
            self.sampler.place.field = Some((number, self.names[number]));
        }
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl de::MapAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.sampler)
    }
}

impl<'a> de::EnumAccess<'static> for Items<'a> {
    type Error = Error;
    type Variant = &'a mut Sampler;

    fn variant_seed<S: DeserializeSeed<'static>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Error> {
        let variant = self.sampler.random.random_range(0..self.left as u32);
        self.sampler.place.variant = Some((variant as usize, self.names[variant as usize]));
        Ok((seed.deserialize(U32Deserializer::new(variant))?, self.sampler))
    }
}

impl de::VariantAccess<'static> for &mut Sampler {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.note("nothing");
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    methods! { self, visitor;
        tuple_variant(items: usize) => visitor.visit_seq(self.exactly(items));
        struct_variant(fields: Names) => {
            self.note("fields");
            visitor.visit_seq(self.named(fields))
        };
    }
}
