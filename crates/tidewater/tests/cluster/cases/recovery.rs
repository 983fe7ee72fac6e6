//! The cases in `tests/cases/recovery`.

cases! {
    loss_power_cut_after_init_empties_configuration,
    loss_power_cut_takes_folders_of_new_edges,
}
