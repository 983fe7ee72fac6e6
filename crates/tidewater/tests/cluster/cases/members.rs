//! The cases in `tests/cases/members`.

cases! {
    stop_damage_on_one_leader_swamps_the_peers_that_should_repair_it,
}
