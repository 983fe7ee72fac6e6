"""DuckDB, with extensions from the installed packages and never from the network."""

import importlib.resources

import duckdb


def duckdb_with(*extensions: str) -> duckdb.DuckDBPyConnection:
    offline = {"autoinstall_known_extensions": False, "autoload_known_extensions": False}
    duck = duckdb.connect(config={**offline})
    for name in extensions:
        folder = importlib.resources.files(f"duckdb_extension_{name}") / "extensions"
        duck.load_extension(str(folder / f"v{duckdb.__version__}" / f"{name}.duckdb_extension"))
    return duck
