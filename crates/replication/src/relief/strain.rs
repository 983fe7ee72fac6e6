//! Sums up an edge's last seconds: what its clients got, and how much more CPU it could have had.

use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::fitness::Load;

/// How often a [`Window`] should end.
pub const WINDOW: Duration = Duration::from_millis(500);
/// An edge is strained if all but one of this many windows were bad.
const WINDOWS: usize = 10;
/// Its rates are those of this many. Its spare cores are the second fewest of the next number.
const RATED_WINDOWS: usize = 4;
const SPARE_WINDOWS: usize = 6;
/// Clients suffer if this share of their calls are late or refused, and these are at least so many.
const SUFFERING_SHARE: f32 = 0.05;
const SUFFERING_CALLS: u32 = 3;

#[derive(Clone, Copy, Debug, Default)]
pub struct Cores {
    pub used: f32,
    /// How many more the edge could have had.
    pub spare: f32,
    /// It was kept from running although its machine had idle cores, as by a quota. Such a limit shows only
    /// while the edge is at it.
    pub is_capped: bool,
}

/// What became of clients' calls.
#[derive(Clone, Copy, Debug, Default)]
pub struct Answers {
    pub served: u32,
    /// Of those that were served.
    pub late: u32,
    pub refused: u32,
}

impl std::ops::AddAssign for Answers {
    fn add_assign(&mut self, other: Self) {
        self.served += other.served;
        self.late += other.late;
        self.refused += other.refused;
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Window {
    pub span: Duration,
    pub cores: Cores,
    pub answers: Answers,
    /// The edge was behind its leaders, or late in answering them.
    pub is_lagging: bool,
}

impl Window {
    fn is_full(&self) -> bool {
        let Cores { used, spare, .. } = self.cores;
        Load { used_cores: used, spare_cores: spare, ..Load::default() }.is_full()
    }

    fn is_bad(&self) -> bool {
        let Answers { served, late, refused } = self.answers;
        self.is_full()
            && late + refused >= SUFFERING_CALLS
            && (late + refused) as f32 >= SUFFERING_SHARE * (served + refused) as f32
    }
}

/// The newest is first.
#[derive(Clone, Default)]
pub(super) struct Windows(VecDeque<Window>);

impl Windows {
    pub fn push(&mut self, window: Window) {
        self.0.push_front(window);
        self.0.truncate(WINDOWS);
    }

    fn has_lasted(&self, test: impl Fn(&Window) -> bool) -> bool {
        self.0.iter().filter(|it| test(it)).count() + 1 >= WINDOWS
    }

    pub fn is_bad_now(&self) -> bool {
        self.0.front().is_some_and(Window::is_bad)
    }

    pub fn is_capped(&self) -> bool {
        self.0.iter().any(|it| it.cores.is_capped)
    }

    /// Whether following alone is too much for it.
    pub fn is_swamped(&self) -> bool {
        self.has_lasted(|it| it.is_full() && it.is_lagging && it.answers.served < SUFFERING_CALLS)
    }

    pub fn load(&self) -> Option<Load> {
        let rated = || self.0.iter().take(RATED_WINDOWS);
        let seconds = rated().map(|it| it.span).sum::<Duration>().as_secs_f32();
        let mean = |of: fn(&Window) -> f32| rated().map(of).sum::<f32>() / seconds;
        let mut spares = Vec::from_iter(self.0.iter().take(SPARE_WINDOWS).map(|it| it.cores.spare));
        spares.sort_by(f32::total_cmp);
        (spares.len() == SPARE_WINDOWS).then(|| Load {
            served: mean(|it| it.answers.served as f32),
            refused: mean(|it| it.answers.refused as f32),
            used_cores: mean(|it| it.cores.used * it.span.as_secs_f32()),
            spare_cores: spares[1],
            is_strained: self.has_lasted(Window::is_bad),
            has_been_strained: false,
        })
    }
}
