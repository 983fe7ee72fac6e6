//! Makes C of `src/sys/bindings.rs`, so that SQLite compiles only if all that Rust assumes is true.

/// Each is a name and a Rust type.
type Arguments = &'static [(&'static str, &'static str)];

struct Structure {
    name: &'static str,
    in_c: &'static str,
    sizes: &'static [usize],
    /// Each one's Rust type, its name in C, and its offsets.
    fields: &'static [(&'static str, &'static str, &'static [usize])],
    /// Each one's name, its arguments, its result's Rust type, and its expression in C.
    calls: &'static [(&'static str, Arguments, &'static str, &'static str)],
}

macro_rules! call {
    ($name:ident($($argument:ident: $kind:ty),*) $(-> $result:ty)? = $c:literal) => {(
        stringify!($name),
        &[$((stringify!($argument), stringify!($kind))),*],
        concat!($(stringify!($result))?),
        $c,
    )};
}

macro_rules! structures {
    ($(
        $(#[$doc:meta])* $name:ident = $c:literal $(@ $($size:literal)|+)? {
            $(fields { $($_v:vis $_get:ident $(, $_set:ident)?: $kind:ty = $field:literal @ $($at:literal)|+;)* })?
            $(calls { $($_w:vis $safe:ident $takes:tt $(-> $gives:ty)? = $safe_c:literal;)* })?
            $(unsafe_calls { $($other:ident $needs:tt $(-> $makes:ty)? = $other_c:literal;)* })?
        }
    )*) => {
        const STRUCTURES: &[Structure] = &[$(Structure {
            name: stringify!($name),
            in_c: $c,
            sizes: &[$($($size),+)?],
            fields: &[$($((stringify!($kind), $field, &[$($at),+])),*)?],
            calls: &[
                $($(call!($safe $takes $(-> $gives)? = $safe_c),)*)?
                $($(call!($other $needs $(-> $makes)? = $other_c),)*)?
            ],
        }),*];
    };
}

macro_rules! constants {
    ($($kind:ty { $($name:ident = $value:literal,)* })*) => {
        const CONSTANTS: &[(&str, i64)] = &[$($((stringify!($name), $value),)*)*];
    };
}

include!("src/sys/bindings.rs");

pub fn source(is_checked: bool) -> String {
    let chosen = |all: &[usize]| if is_checked { all.last() } else { all.first() }.copied();
    let mut facts = Vec::from_iter(CONSTANTS.iter().map(|(name, is)| format!("({name})=={is}")));
    let mut source = String::new();
    for Structure { name, in_c, sizes, fields, calls } in STRUCTURES {
        facts.extend(chosen(sizes).map(|size| format!("sizeof({in_c})=={size}")));
        for (kind, field, offsets) in *fields {
            facts.extend(chosen(offsets).map(|at| format!("offsetof({in_c}, {field})=={at}")));
            facts.extend(has_type(&format!("(({in_c}*)0)->{field}"), kind));
        }
        for (call, arguments, result, expression) in *calls {
            let declared = arguments.iter().map(|(it, kind)| format!(", {} {it}", c_type(kind)));
            let (arguments, gives) = (String::from_iter(declared), c_type(result));
            let keyword = if result.is_empty() { "" } else { "return " };
            source += &format!("{gives} tw_{name}_{call}({in_c} *it{arguments})");
            source += &format!("{{ {keyword}{expression}; }}\n");
        }
    }
    source.extend(facts.iter().map(|it| format!("_Static_assert({it}, \"bindings.rs: {it}\");\n")));
    source
}

/// A pointer to a structure must be to the right one. Anything else must have the right size.
fn has_type(field: &str, kind: &str) -> Option<String> {
    match pointee(kind) {
        _ if kind == "Inline" => None,
        Some(to) => Some(format!("_Generic({field}, {to}*: 1, const {to}*: 1, default: 0)")),
        None => Some(format!("sizeof({field})==sizeof({})", c_type(kind))),
    }
}

fn pointee(kind: &str) -> Option<&'static str> {
    let name = kind.trim_start_matches("Option<").trim_end_matches('>');
    let name = if name == "ExprList" { "ListHead" } else { name };
    STRUCTURES.iter().find(|it| it.name == name).map(|it| it.in_c)
}

fn c_type(kind: &str) -> String {
    let plain = match kind {
        "" => "void",
        "bool" => "_Bool",
        "i32" => "int",
        "f64" => "double",
        "i8" | "u8" | "i16" | "u16" | "u32" | "i64" | "u64" => kind,
        _ if kind == "Address" || kind.starts_with("Field<") => "void*",
        _ => return format!("{}*", pointee(kind).unwrap_or_else(|| panic!("C has no {kind}"))),
    };
    plain.to_owned()
}
