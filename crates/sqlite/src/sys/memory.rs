//! Fields and arrays in memory that SQLite shares.

use super::{Address, Db, Parse};
use std::marker::PhantomData;
use std::ops::{BitAnd, BitOr, Not};
use std::ptr::NonNull;

/// A handle to something whose size is known, so that there can be an array of it.
pub trait Element: Copy {
    const BYTES: usize;

    /// # Safety
    ///
    /// One of these must be at the address for as long as the result is used.
    unsafe fn at(address: NonNull<u8>) -> Self;
}

pub trait Flags:
    Copy + Default + PartialEq + BitAnd<Output = Self> + BitOr<Output = Self> + Not<Output = Self>
{
    /// Whether any of these bits is set.
    #[inline]
    fn has(self, bits: Self) -> bool {
        self & bits != Self::default()
    }
}

impl Flags for u8 {}
impl Flags for u16 {}
impl Flags for u32 {}
impl Flags for i32 {}
impl Flags for u64 {}

/// The place of one value. It is to SQLite's memory what a `&Cell` is to Rust's.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Field<T>(NonNull<T>);

impl<T: Copy> Field<T> {
    /// For a call that writes a result through a pointer.
    #[inline]
    pub(super) fn lend<R>(value: &mut T, call: impl FnOnce(Self) -> R) -> R {
        call(Self(NonNull::from(value)))
    }

    #[inline]
    pub fn get(self) -> T {
        self.sanitize();
        // SAFETY: whoever made this promised a `T` here.
        unsafe { self.0.read() }
    }

    #[inline]
    pub fn set(self, value: T) {
        self.sanitize();
        // SAFETY: as in `get`, and nothing holds a reference to it.
        unsafe { self.0.write(value) }
    }

    #[inline]
    pub(super) fn address(self) -> Address {
        self.0.as_ptr().cast()
    }

    /// The address sanitizer instruments only C, so it has to be told what Rust touches.
    #[inline]
    fn sanitize(self) {
        #[cfg(feature = "checked")]
        {
            unsafe extern "C" {
                safe fn __asan_loadN(address: usize, bytes: usize);
            }
            __asan_loadN(self.address().addr(), size_of::<T>());
        }
    }
}

impl<T: Flags> Field<T> {
    pub fn insert(self, bits: T) {
        self.set(self.get() | bits);
    }

    pub fn remove(self, bits: T) {
        self.set(self.get() & !bits);
    }
}

impl<T: Copy> Element for Field<T> {
    const BYTES: usize = size_of::<T>();

    #[inline]
    unsafe fn at(address: NonNull<u8>) -> Self {
        Self(address.cast())
    }
}

/// Places are `i32`s, as in SQLite, where a negative one stands for a rowid or for nothing.
#[derive(Clone, Copy)]
pub struct Array<T> {
    pub(super) first: Address,
    length: i32,
    of: PhantomData<T>,
}

impl<T: Element> Array<T> {
    pub(super) const EMPTY: Self = Self { first: std::ptr::null_mut(), length: 0, of: PhantomData };

    /// # Safety
    ///
    /// So many elements must be there for as long as the result is used.
    #[inline]
    pub(super) unsafe fn new(first: Address, length: impl Into<i32>) -> Self {
        Self { first, length: length.into(), of: PhantomData }
    }

    pub fn len(self) -> i32 {
        self.length
    }

    #[inline]
    pub fn get(self, place: i32) -> Option<T> {
        // SAFETY: the place is within the array.
        (0..self.length).contains(&place).then(|| unsafe { self.get_unchecked(place) })
    }

    /// # Safety
    ///
    /// The place must be within the array.
    #[inline]
    pub(super) unsafe fn get_unchecked(self, place: i32) -> T {
        // SAFETY: `new` was promised an element there.
        unsafe { T::at(NonNull::new_unchecked(self.first.add(place as usize * T::BYTES))) }
    }

    /// Each element, after its place.
    #[inline]
    pub fn numbered(self) -> impl DoubleEndedIterator<Item = (i32, T)> {
        // SAFETY: the places are within the array.
        (0..self.length).map(move |place| (place, unsafe { self.get_unchecked(place) }))
    }

    #[inline]
    pub fn iter(self) -> impl DoubleEndedIterator<Item = T> {
        self.numbered().map(|(_, element)| element)
    }
}

impl<T: Copy> Array<Field<T>> {
    /// # Safety
    ///
    /// As for [`Self::new`].
    pub unsafe fn starting_at(first: Field<T>, length: i32) -> Self {
        // SAFETY: the caller has promised it.
        unsafe { Self::new(first.address(), length) }
    }

    pub fn value(self, place: i32) -> Option<T> {
        self.get(place).map(Field::get)
    }

    /// Does nothing past the array's end.
    pub fn set(self, place: i32, value: T) {
        if let Some(field) = self.get(place) {
            field.set(value);
        }
    }
}

/// An array in a connection's memory, which unlike a `Vec` may fail to be allocated.
pub struct Numbers {
    db: Db,
    all: Array<Field<i32>>,
}

impl Numbers {
    pub fn zeros(db: Db, count: i32) -> Option<Self> {
        // SQLite would take an allocation of nothing for one that failed.
        let first = db.allocate_zeros(count.max(1) as u64 * size_of::<i32>() as u64);
        // SAFETY: so many have just been allocated.
        (!first.is_null()).then(|| Self { db, all: unsafe { Array::new(first, count) } })
    }

    pub fn get(&self, place: i32) -> Option<i32> {
        self.all.value(place)
    }

    pub fn set(&self, place: i32, value: i32) {
        self.all.set(place, value);
    }

    /// Makes them last as long as the parser.
    pub fn give_to(self, parse: Parse) -> Option<Array<Field<i32>>> {
        let all = std::mem::ManuallyDrop::new(self).all;
        // SAFETY: the memory is the connection's, and now has no other owner.
        unsafe { parse.free_later(all.first) }.then_some(all)
    }
}

impl Drop for Numbers {
    fn drop(&mut self) {
        // SAFETY: this connection allocated them, and they have no other owner.
        unsafe { self.db.free(self.all.first) }
    }
}
