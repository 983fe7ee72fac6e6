//! SQLite's internal structures, as handles with methods. The hooks' `unsafe` is kept in here.
//!
//! A handle, such as [`Expr`] or [`Table`], is a pointer that isn't null, and is `Copy`. SQLite keeps
//! its own pointers to the same memory, so a handle is never made a `&mut`: each field is read or
//! written by itself, as in a `Cell`. Handles have no lifetimes, so they stay inside this crate,
//! whose hooks keep to these rules:
//!
//! - A handle comes from a hook's arguments or from an open connection, and isn't kept afterwards.
//! - A method that frees or moves something says so, and no handle to that is used again.
//! - Only a hook in SQLite's code generator asks for [`Parse::vdbe`].
//! - Nothing panics, as that would end the process. So an [`Array`] gives `None` past its end, and so
//!   does whatever allocates when there is no memory. The connection then knows that, and the
//!   statement fails once the hook has returned.

mod connection;
mod memory;
mod program;
mod schema;
mod text;
mod tree;
mod value;
mod walk;

pub use connection::Attachment;
pub use memory::{Array, Field, Flags, Numbers};
pub use text::OwnedText;
pub use tree::ExprList;
pub use value::KeyValue;

use memory::Element;
use std::ptr::NonNull;

/// A pointer that may be null, and whose type only the method that wraps it knows.
type Address = *mut u8;

/// Stands for an array or a structure that lies within another. Only its address is of use.
#[derive(Clone, Copy)]
struct Inline;

/// One of a size's or an offset's values: the last is for `SQLITE_DEBUG`.
const fn chosen(all: &[usize]) -> usize {
    if cfg!(feature = "checked") { all[all.len() - 1] } else { all[0] }
}

macro_rules! call {
    ([$($prefix:tt)*] $of:ident $name:ident($($argument:ident: $kind:ty),*) $($result:ty)?) => {
        #[inline]
        $($prefix)* fn $name(self, $($argument: $kind),*) $(-> $result)? {
            unsafe extern "C" {
                #[link_name = concat!("tw_", stringify!($of), "_", stringify!($name))]
                fn shim(it: $of, $($argument: $kind),*) $(-> $result)?;
            }
            // SAFETY: the shim was made from the same declaration, and handles are live. Where
            // SQLite asks for more than that, the method is itself unsafe.
            unsafe { shim(self, $($argument),*) }
        }
    };
}

macro_rules! field {
    ($vis:vis $get:ident $(, $place:ident)?: $kind:ty = $at:expr) => {
        #[inline]
        #[allow(dead_code, reason = "some fields are only written")]
        $vis fn $get(self) -> $kind {
            // SAFETY: the handle is live, and the C compiler has checked the offset and the type.
            unsafe { Field::at(self.0.add(const { $at })) }.get()
        }
        $(
            #[inline]
            $vis fn $place(self) -> Field<$kind> {
                // SAFETY: as above.
                unsafe { Field::at(self.0.add(const { $at })) }
            }
        )?
    };
}

macro_rules! structures {
    ($(
        $(#[$doc:meta])* $name:ident = $_c:literal $(@ $($size:literal)|+)? {
            $(fields {
                $($vis:vis $get:ident $(, $set:ident)?: $kind:ty = $_f:literal @ $($at:literal)|+;)*
            })?
            $(calls { $($shown:vis $safe:ident $takes:tt $(-> $gives:ty)? = $_s:literal;)* })?
            $(unsafe_calls { $($other:ident $needs:tt $(-> $makes:ty)? = $_o:literal;)* })?
        }
    )*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq)]
        #[repr(transparent)]
        pub struct $name(NonNull<u8>);

        impl $name {
            $($(field!($vis $get $(, $set)?: $kind = chosen(&[$($at),+]));)*)?
            $($(call!([$shown] $name $safe $takes $($gives)?);)*)?
            $($(call!([unsafe] $name $other $needs $($makes)?);)*)?
        }

        $(impl Element for $name {
            const BYTES: usize = chosen(&[$($size),+]);

            #[inline]
            unsafe fn at(address: NonNull<u8>) -> Self {
                Self(address)
            }
        })?
    )*};
}

macro_rules! constants {
    ($($kind:ty { $($name:ident = $value:literal,)* })*) => {$($(
        #[allow(non_upper_case_globals, reason = "SQLite's source can be searched for the name")]
        pub const $name: $kind = $value;
    )*)*};
}

include!("bindings.rs");
