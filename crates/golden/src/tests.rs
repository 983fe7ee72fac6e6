use super::*;

macro_rules! definitions {
    ($($name:ident $body:tt)*) => {
        $(#[derive(Serialize, Deserialize)] enum $name $body)*
    };
}

definitions! {
    Released { Stop, Go, Write { db: u64, lsn: u64 } }
    Grown { Stop, Go, Write { db: u64, lsn: u64, #[serde(default)] epoch: u32 }, Added }
    WithoutDefault { Stop, Go, Write { db: u64, lsn: u64, epoch: u32 } }
    SwappedFields { Stop, Go, Write { lsn: u64, db: u64 } }
    SwappedVariants { Go, Stop, Write { db: u64, lsn: u64 } }
    Narrowed { Stop, Go, Write { db: u32, lsn: u64 } }
    Shortened { Stop, Go, Write { db: u64 } }
}

fn golden<T: Serialize + DeserializeOwned>() -> Golden<'static, T> {
    Golden { name: "", version: 1, encode: &codec::encode, decode: &decode_plain }
}

fn is_accepted<T: Serialize + DeserializeOwned + 'static>() -> bool {
    let mut lines = (0..20).map(|seed| golden::<Released>().line_of(&Sampler::make(seed)));
    lines.all(|line| golden::<T>().verify(&line).is_ok())
}

#[test]
fn only_growth_keeps_the_meaning_of_golden_bytes() {
    assert!(is_accepted::<Released>() && is_accepted::<Grown>());
    assert!(!is_accepted::<WithoutDefault>());
    assert!(!is_accepted::<SwappedFields>());
    assert!(!is_accepted::<SwappedVariants>());
    assert!(!is_accepted::<Narrowed>());
    assert!(!is_accepted::<Shortened>());
}
