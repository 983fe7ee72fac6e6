//! Values in a running statement, and the records that hold them.

use super::*;
use rusqlite::{ffi, types::ValueRef};
use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::{ptr::null_mut, slice};

impl Value {
    #[inline]
    pub fn integer(self) -> Option<i64> {
        self.flags().has(MEM_Int).then(|| self.as_integer())
    }

    #[inline]
    pub fn real(self) -> Option<f64> {
        self.flags().has(MEM_Real).then(|| self.as_real())
    }

    #[inline]
    pub fn set_real(self, real: f64) {
        self.as_real_mut().set(real);
        self.flags_mut().set(self.flags() & !(MEM_TypeMask | MEM_Zero) | MEM_Real);
    }

    /// The length of text or of a blob.
    #[inline]
    pub fn byte_count(self) -> Option<i32> {
        self.flags().has(MEM_Str | MEM_Blob).then(|| self.length())
    }

    /// # Safety
    ///
    /// The value must be live.
    #[inline]
    pub unsafe fn from_raw(value: NonNull<ffi::sqlite3_value>) -> Self {
        Self(value.cast())
    }

    /// # Safety
    ///
    /// It must stay valid and unchanged for `'a`.
    #[inline(always)]
    #[allow(non_upper_case_globals, reason = "they have SQLite's names")]
    pub unsafe fn borrow<'a>(self) -> ValueRef<'a> {
        let kinds = MEM_Null | MEM_Str | MEM_Int | MEM_Real | MEM_Blob | MEM_IntReal | MEM_Zero;
        // SAFETY: as the caller promises, and the flags say which of its parts are set.
        unsafe {
            let bytes = || match self.length() {
                0 => &[],
                length => slice::from_raw_parts(self.start(), length as usize),
            };
            match self.flags() & kinds {
                MEM_Null => ValueRef::Null,
                MEM_Int => ValueRef::Integer(self.as_integer()),
                MEM_Real => ValueRef::Real(self.as_real()),
                MEM_Str if self.encoding() == ffi::SQLITE_UTF8 as u8 => ValueRef::Text(bytes()),
                MEM_Blob => ValueRef::Blob(bytes()),
                _ => ask_sqlite(self.0.as_ptr().cast()),
            }
        }
    }

    /// Whether an expression is a constant that has this value under an affinity.
    pub fn equals_constant(self, db: Db, expr: Option<Expr>, affinity: u8) -> bool {
        let mut constant = None::<Self>;
        // SAFETY: SQLite writes a new value or null there, and the value is freed after its last use.
        unsafe {
            db.evaluate(expr, affinity, (&raw mut constant).cast());
            let Some(constant) = constant else { return false };
            let is_equal = constant.compare(self, null_mut()) == 0;
            constant.free();
            is_equal
        }
    }
}

/// For a value that has several forms at once, or that must be converted first.
///
/// # Safety
///
/// As for [`Value::borrow`].
#[cold]
unsafe fn ask_sqlite<'a>(value: *mut ffi::sqlite3_value) -> ValueRef<'a> {
    // SAFETY: as the caller promises. The length is asked for after the bytes, as SQLite requires.
    unsafe {
        let bytes = |start: *const u8| match start.is_null() {
            true => &[],
            false => slice::from_raw_parts(start, ffi::sqlite3_value_bytes(value) as usize),
        };
        match ffi::sqlite3_value_type(value) {
            ffi::SQLITE_INTEGER => ValueRef::Integer(ffi::sqlite3_value_int64(value)),
            ffi::SQLITE_FLOAT => ValueRef::Real(ffi::sqlite3_value_double(value)),
            ffi::SQLITE_TEXT => ValueRef::Text(bytes(ffi::sqlite3_value_text(value))),
            ffi::SQLITE_BLOB => ValueRef::Blob(bytes(ffi::sqlite3_value_blob(value).cast())),
            _ => ValueRef::Null,
        }
    }
}

impl Vdbe {
    pub const OWN_BYTES: usize = Self::BYTES;

    /// The start and size of each array that a run touches.
    #[inline]
    pub fn arrays(self) -> [(*const u8, usize); 4] {
        [
            (self.first_argument(), self.argument_count() as usize * Value::BYTES),
            (self.first_op(), self.next_address() as usize * Instruction::BYTES),
            (self.first_register(), self.register_count() as usize * Value::BYTES),
            (self.cursors(), size_of::<Address>()),
        ]
    }

    /// # Safety
    ///
    /// The program must be at a row.
    #[inline]
    pub unsafe fn row(self) -> Array<Value> {
        // SAFETY: as the caller promises.
        unsafe { Array::new(self.first_result(), self.result_count()) }
    }
}

impl Call {
    #[inline]
    pub fn arguments(self) -> Array<Field<Value>> {
        // SAFETY: the call has so many.
        unsafe { Array::new(self.values_mut().address(), self.count()) }
    }
}

/// Enough to spell any number.
const ROOM_BYTES: usize = 48;

/// A copy of a key's field, which can be converted without changing the key. It borrows its bytes,
/// and has no connection. It may point into itself, so it is only ever lent out.
pub struct KeyValue {
    value: UnsafeCell<[MaybeUninit<u64>; Value::BYTES / 8]>,
    room: UnsafeCell<MaybeUninit<[u8; ROOM_BYTES]>>,
}

impl KeyValue {
    /// `clear` or `borrow` must come next.
    #[inline]
    fn unset() -> Self {
        Self { value: [MaybeUninit::uninit(); _].into(), room: MaybeUninit::uninit().into() }
    }

    #[inline]
    fn clear(&self) -> Value {
        // SAFETY: the memory is this copy's own, and no reference points into it.
        unsafe { self.value.get().write_bytes(0, 1) };
        self.value()
    }

    #[inline]
    fn borrow(&self, from: Value) -> Value {
        // SAFETY: these first bytes of a value are what SQLite's own shallow copies take.
        unsafe { self.clear().0.copy_from_nonoverlapping(from.0, MEMCELLSIZE) };
        self.value()
    }

    #[inline]
    pub fn value(&self) -> Value {
        Value(NonNull::from(&self.value).cast())
    }

    /// Makes a number of text that spells one. An error is one of SQLite's codes.
    #[inline]
    pub fn make_number(&self) -> Result<(), u8> {
        let kinds = self.value().flags() & (MEM_Str | MEM_Int | MEM_Real | MEM_IntReal);
        if kinds == MEM_Str && self.value().length() > 0 { self.parse_text() } else { Ok(()) }
    }

    fn parse_text(&self) -> Result<(), u8> {
        let (value, spare) = (self.value(), Self::unset());
        let (length, parsed) = (value.length() as usize, spare.borrow(value));
        let fits = length < ROOM_BYTES;
        // SAFETY: SQLite needs a NUL after the text, so that is copied to where there is room for
        // both. Nothing reads the copy once it is freed.
        unsafe {
            let text: Address = match fits {
                true => spare.room.get().cast(),
                false => ffi::sqlite3_malloc64(length as u64 + 1).cast(),
            };
            if text.is_null() {
                return Err(ffi::SQLITE_NOMEM as u8);
            }
            text.copy_from_nonoverlapping(value.start(), length);
            text.add(length).write(0);
            parsed.start_mut().set(text);
            parsed.flags_mut().set(MEM_Str | MEM_Term);
            parsed.parse_number();
            if !fits {
                ffi::sqlite3_free(text.cast());
            }
        }
        if !parsed.flags().has(MEM_Str) {
            // A real lies in the same bytes.
            value.as_integer_mut().set(parsed.as_integer());
            value.flags_mut().set(parsed.flags() & (MEM_Int | MEM_Real));
        }
        Ok(())
    }

    /// Makes text of a number.
    #[inline]
    pub fn make_text(&self) {
        let (value, room) = (self.value(), self.room.get().cast());
        if !value.flags().has(MEM_Int | MEM_Real | MEM_IntReal) {
            return;
        }
        if !value.flags().has(MEM_Str) {
            // SAFETY: it is a number, and the room lasts as long as it does.
            unsafe { value.spell_number(room, ROOM_BYTES as i32) };
            value.start_mut().set(room);
        }
        value.flags_mut().set(MEM_Str);
    }
}

/// Reads a record: a header of its own length and each field's type, and then the fields.
struct Fields {
    record: Record,
    length: u32,
    header_end: u32,
    next_type: u32,
    next_value: u64,
}

impl Fields {
    /// # Safety
    ///
    /// As for [`Probe::compare`].
    #[inline]
    unsafe fn of(record: Record, length: u32) -> Self {
        let mut it = Self { record, length, header_end: 0, next_type: 0, next_value: 0 };
        let header = it.read_varint();
        Self {
            header_end: if header <= length { header } else { 0 },
            next_value: header.into(),
            ..it
        }
    }

    #[inline]
    fn read_varint(&mut self) -> u32 {
        // SAFETY: it starts within the record, and SQLite pads records for one that runs over.
        unsafe {
            let start = self.record.0.add(self.next_type as usize);
            if start.read() < 0x80 {
                self.next_type += 1;
                return start.read().into();
            }
            let mut value = 0;
            self.next_type +=
                u32::from(Field::lend(&mut value, |it| Record(start).read_varint(it)));
            value
        }
    }

    /// Fails if the record lacks the field.
    #[inline]
    fn read_into(&mut self, value: Value) -> Option<()> {
        const SHORT_LENGTHS: [u8; 12] = [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0];
        let kind = (self.next_type < self.header_end).then(|| self.read_varint())?;
        let short = SHORT_LENGTHS.get(kind as usize);
        let start = self.next_value as usize;
        self.next_value += short.map_or_else(|| u64::from(kind - 12) / 2, |it| u64::from(*it));
        // SAFETY: it is called only if the field lies within the record.
        let decode = || unsafe { value.decode(self.record.0.as_ptr().add(start), kind) };
        (self.next_value <= self.length.into()).then(decode)
    }
}

impl Probe {
    /// Not all that compare keys look at the probe's error, so a lack of memory is also the
    /// connection's. A sorter's keys have no connection, but a sorter does look.
    #[cold]
    pub fn fail(self, code: u8) {
        self.error_mut().set(code);
        if let Some(db) = self.key().db().filter(|_| code == ffi::SQLITE_NOMEM as u8) {
            db.run_out_of_memory();
        }
    }

    /// The order of a stored key and this one, once `convert` has seen each field of both with its
    /// sort flags. An error is one of SQLite's codes.
    ///
    /// # Safety
    ///
    /// The record must be one that SQLite is comparing with this probe, and have that length.
    #[inline]
    pub unsafe fn compare(
        self,
        record: Record,
        length: u32,
        convert: impl Fn(&KeyValue, u8) -> Result<(), u8>,
    ) -> Result<i32, u8> {
        let (key, count) = (self.key(), self.count());
        let (stored, wanted) = (KeyValue::unset(), KeyValue::unset());
        // SAFETY: the caller has promised the record. Each of a probe's fields has all three.
        let (mut fields, values, sort_flags, collations) = unsafe {
            (
                Fields::of(record, length),
                Array::<Value>::new(self.first_value(), count),
                Array::<Field<u8>>::new(key.first_flags(), count),
                Array::<Field<Address>>::new(key.collations_mut().address(), count),
            )
        };
        for (place, value) in values.numbered() {
            let flags = sort_flags.value(place).unwrap_or_default();
            let (left, right) = (stored.clear(), wanted.borrow(value));
            fields.read_into(left).ok_or_else(|| self.log_corruption())?;
            left.encoding_mut().set(key.encoding());
            right.encoding_mut().set(key.encoding());
            convert(&stored, flags)?;
            convert(&wanted, flags)?;
            let order = match (left.integer(), right.integer()) {
                (Some(left), Some(right)) => left.cmp(&right) as i32,
                // SAFETY: that is the field's collation, or null for `BINARY`.
                _ => unsafe { left.compare(right, collations.value(place).unwrap_or_default()) },
            };
            if order != 0 {
                let has_null = (left.flags() | right.flags()).has(MEM_Null);
                let is_null_last = flags.has(KEYINFO_ORDER_BIGNULL) && has_null;
                let is_reversed = is_null_last != flags.has(KEYINFO_ORDER_DESC);
                return Ok(if is_reversed { order.wrapping_neg() } else { order });
            }
        }
        Ok(0)
    }
}
