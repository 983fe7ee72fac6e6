//! Names, apps and groups, and the route to a home.
