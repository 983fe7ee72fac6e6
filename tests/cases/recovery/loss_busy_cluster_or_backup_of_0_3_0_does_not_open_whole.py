"""What 0.3.0 wrote under load is lost in an update, or in a restore, that kills interrupt."""

from earlier_kit import check_update_and_backup

check_update_and_backup("0.3.0")
