//! The cases in `tests/cases/recovery`.

cases! {
    loss_power_cut_after_init_empties_configuration,
    loss_power_cut_takes_folders_of_new_edges,
    loss_put_back_former_home_takes_writes,
    wrong_put_back_group_serves_without_lake,
    wrong_put_back_group_unnoticed_after_outage,
}
