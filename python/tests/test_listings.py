"""Which files a folder or a glob stands for."""

import ast
import contextlib
import glob
import io
import os
import random
import threading
import uuid
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import fsspec
import pytest
from drawn_forests import nodes_of
from fitted_models import FEATURES, classifier, regressor, sales

import muster
from muster._lake.listing import files_in
from muster._storage import Place
from muster.sklearn import RandomForestRegressor, load


@pytest.fixture(params=["local", pytest.param("s3", marks=pytest.mark.slow)])
def root(request, tmp_path):
    return request.getfixturevalue("s3") if request.param == "s3" else f"file://{tmp_path}"


def make(root, *names):
    for name in names:
        (Place.of(root) / name).write(b"a,label\n1,x\n")


def listed(root, *forms):
    return [file.url.removeprefix(f"{root}/") for file in files_in([f"{root}/{form}" for form in forms])]


@contextlib.contextmanager
def web_server(folder, handler=SimpleHTTPRequestHandler):
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(handler, directory=folder)) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_only_one_module_imports_fsspec():
    def imports_it(path):
        nodes = [
            node for node in ast.walk(ast.parse(path.read_text())) if isinstance(node, (ast.Import, ast.ImportFrom))
        ]
        return any(name in ast.unparse(node) for node in nodes for name in ("fsspec", "s3fs"))

    assert [path.name for path in Path(muster.__file__).parent.rglob("*.py") if imports_it(path)] == ["systems.py"]


def test_a_glob_names_what_pythons_does(root, tmp_path_factory):
    chance, twin = random.Random(0), tmp_path_factory.mktemp("twin")
    folders, files = ["a", "ab", "a-b", "day=1", "day=2"], ["0.csv", "1.csv", "a.pq"]
    names = {"/".join([*chance.choices(folders, k=chance.randrange(4)), chance.choice(files)]) for _ in range(60)}
    make(root, *names), make(str(twin), *names)
    for _ in range(80):
        parts = chance.choices(["*", "**", "a*", "a", "day=?", "day=[!1]", "*.csv", "[01].*"], k=chance.randint(1, 3))
        matches = map(Path, glob.glob(os.path.join(twin, *parts), recursive=True))
        below = (own for match in matches for own in (match, *(match.rglob("*") if match.is_dir() else ())))
        if expected := sorted({str(own.relative_to(twin)) for own in below if own.is_file()}):
            if parts[-1] != "**" or len(parts) == 1:  # Some Pythons take a file for the folder before that.
                assert listed(root, "/".join(parts)) == expected, parts
        else:
            with pytest.raises(FileNotFoundError):
                listed(root, "/".join(parts))


def test_a_folder_with_brackets_may_hold_a_glob(root):
    make(root, "job[3]/day=1/0.csv", "job3/day=1/0.csv")
    assert listed(root, "job[3]/day=*") == listed(root, "job[3]") == ["job[3]/day=1/0.csv"]


@pytest.mark.parametrize("form", ["", "day=*/*.csv", "**/*.csv", "*/0.csv"])
def test_a_linked_partition_is_read_and_a_dangling_link_is_named(tmp_path, form):
    make(root := f"file://{tmp_path}/sales", "day=1/0.csv", "../elsewhere/0.csv")
    (tmp_path / "sales/day=2").symlink_to(tmp_path / "elsewhere")
    assert listed(root, form) == ["day=1/0.csv", "day=2/0.csv"]
    (tmp_path / "sales/day=3").symlink_to(tmp_path / "gone")
    with pytest.raises(OSError, match="day=3 is a link to something that does not exist"):
        listed(root, form)


@pytest.mark.parametrize("form", ["", "*/*.csv", "**/0.csv"])
def test_a_folder_that_a_link_leads_to_again_is_read_once(tmp_path, form):
    make(root := f"file://{tmp_path}", "day=1/0.csv", "day=2/0.csv")
    for name in "current", "latest":
        (tmp_path / name).symlink_to(tmp_path / "day=2")
    assert listed(root, form) == ["day=1/0.csv", "day=2/0.csv"]


def test_links_in_a_circle_are_an_error(tmp_path):
    for name in "ab":
        (tmp_path / name).symlink_to(tmp_path)
    with pytest.raises(OSError, match="symbolic links"):
        files_in(tmp_path)


def test_an_empty_object_does_not_hide_the_folder_of_its_name(monkeypatch):
    """SeaweedFS cannot have both, as Amazon's S3 can."""
    from test_run_settings import Buckets

    fsspec.register_implementation("buckets", Buckets, clobber=True)
    make(root := "buckets://marked/sales", "day=1/0.csv", "day=2/0.csv")
    info = Buckets.info
    marker = {"name": "/marked/sales/day=2", "type": "file", "size": 0}
    monkeypatch.setattr(Buckets, "info", lambda own, path: marker if path == marker["name"] else info(own, path))
    assert listed(root, "day=1", "day=2") == ["day=1/0.csv", "day=2/0.csv"]


TABLES = {
    "Delta Lake": ["day=1/hour=1/0.csv", "_delta_log/0.json"],
    "Hudi": ["day=1/hour=1/0.csv", ".hoodie/hoodie.properties"],
    "a Spark stream": ["day=1/hour=1/0.csv", "_spark_metadata/0"],
    "Iceberg": ["data/day=1/hour=1/0.csv", "metadata/00002-c7e2.metadata.json"],
}


@pytest.mark.parametrize("kind", TABLES)
def test_no_part_of_a_table_with_a_log_is_read_but_by_its_files_names(root, kind):
    make(root, *(f"table/{name}" for name in TABLES[kind]), "plain/day=1/0.csv", "plain/data/0.csv")
    names = f"table/{TABLES[kind][0]}".split("/")
    for depth in range(len(names)):
        for rest in "", "*", "**/*.csv", f"{names[depth][0]}*", "*/" * (len(names) - depth - 1) + "0.cs?":
            with pytest.raises(ValueError, match=f"a table of {kind}, which keeps outdated files"):
                listed(root, "/".join([*names[:depth], rest]))
    assert listed(root, "/".join(names)) == ["/".join(names)]
    assert len(listed(root, "plain/day=1", "*/data/0.csv")) == 2


@pytest.mark.parametrize("kind", TABLES)
@pytest.mark.parametrize("form", ["links", "links/latest", "links/*/*/*.csv", "links/latest/h*"])
def test_a_link_does_not_hide_a_tables_log(tmp_path, kind, form):
    make(root := f"file://{tmp_path}", *(f"table/{name}" for name in TABLES[kind]), "links/_SUCCESS")
    (tmp_path / "links/latest").symlink_to((tmp_path / "table" / TABLES[kind][0]).parent.parent)
    with pytest.raises(ValueError, match=f"a table of {kind}"):
        listed(root, form)


@pytest.mark.parametrize(
    "version",
    ["v3", "v3.gz", f"00003-{uuid.UUID(int=3)}", f"v3-{uuid.UUID(int=3)}", uuid.UUID(int=3), "train", "2027-01-10"],
)
def test_iceberg_is_known_by_the_names_of_its_versions(tmp_path, version):
    make(root := f"file://{tmp_path}", "data/0.csv", f"metadata/{version}.metadata.json")
    if version in ("train", "2027-01-10"):
        assert listed(root, "data/*.csv") == ["data/0.csv"]
    else:
        with pytest.raises(ValueError, match="Iceberg"):
            listed(root, "data/*.csv")


def test_a_partition_of_hudi_is_known_by_its_own_marker(root):
    make(root, "table/2027/01/0.csv", "table/2027/01/.hoodie_partition_metadata")
    with pytest.raises(ValueError, match="Hudi"):
        listed(root, "table/2027/0*")


def test_a_web_servers_failure_is_not_taken_for_a_missing_folder(tmp_path):
    failures, seen = 2, []

    class Shaky(SimpleHTTPRequestHandler):
        def send_head(self):
            seen.append(self.path)
            return self.send_error(500) if seen.count(self.path) <= failures else super().send_head()

    make(str(tmp_path), "day-1/0.csv", "day-2/0.csv")
    with web_server(tmp_path, Shaky) as root:
        assert listed(root, "day-1/0.csv") == ["day-1/0.csv"]
        assert listed(root, "day-*/*.csv") == ["day-1/0.csv", "day-2/0.csv"]
        assert Place.of(f"{root}/day-2/0.csv").read_range(2, 7) == b"label"


@pytest.mark.parametrize("path", ["/export/", "/export?signature=ab/"])
def test_a_web_address_keeps_its_last_slash(tmp_path, path):
    class Exact(SimpleHTTPRequestHandler):
        def send_head(self):
            self.path = "/0.csv" if self.path == path else "/missing"
            return super().send_head()

    make(str(tmp_path), "0.csv")
    with web_server(tmp_path, Exact) as root:
        (file,) = files_in(f"{root}{path}")
        assert Place.of(file.url).read() == b"a,label\n1,x\n"


class Sparing(SimpleHTTPRequestHandler):
    """Its links begin with a dot, as Caddy's do, and it tells a HEAD that every file is empty."""

    def list_directory(self, path):
        links = "".join(f'<a href="./{own.name}{"/" * own.is_dir()}">x</a>' for own in Path(path).iterdir())
        self.send_response(200), self.send_header("Content-Type", "text/html"), self.end_headers()
        return io.BytesIO(links.encode())

    def send_header(self, name, value):
        super().send_header(name, "0" if (self.command, name) == ("HEAD", "Content-Length") else value)


@pytest.mark.parametrize("handler", [SimpleHTTPRequestHandler, Sparing])
@pytest.mark.parametrize("form", ["day=*/*", "day%3D*", "**/0.*"])
def test_a_glob_on_a_web_server_gives_the_model_of_its_files(tmp_path, handler, form):
    def fitted(source):
        return nodes_of(RandomForestRegressor(1, random_state=0).fit(source, "amount", features=FEATURES))

    (Place.of(str(tmp_path)) / "day=1/0.csv").write(sales(50, 1).to_csv(index=False).encode())
    (Place.of(str(tmp_path)) / "day=2/0.parquet").write(sales(50, 2).to_parquet())
    (Place.of(str(tmp_path)) / "day=3/0.csv").write(b"")
    with web_server(tmp_path, handler) as root:
        assert fitted(f"{root}/{form}") == fitted(tmp_path)


def test_a_partition_on_a_web_server_is_known_by_its_escaped_name(tmp_path):
    make(str(tmp_path), *(f"table/{name}" for name in TABLES["Delta Lake"]))
    with web_server(tmp_path) as root, pytest.raises(ValueError, match="Delta Lake"):
        listed(root, "table/day%3D1/*/*.csv")


@pytest.mark.parametrize("cache", ["simplecache", "filecache", "blockcache"])
def test_a_cached_url_loads_the_present_model(tmp_path, cache):
    for model in classifier(), regressor():
        model.save(tmp_path / "model")
        assert nodes_of(load(f"{cache}::file://{tmp_path}/model")) == nodes_of(model)


@pytest.mark.parametrize("source", ["table/*", "table/**/*", "t*"])
def test_predictions_may_not_lie_where_a_glob_would_read_them(tmp_path, source):
    (tmp_path / "table").mkdir()
    sales(10).to_parquet(tmp_path / "table/0.parquet")
    with pytest.raises(ValueError, match="lies inside the source"):
        regressor().predict_to(tmp_path / source, tmp_path / "table/scores")
    assert regressor().predict_to(tmp_path / source, tmp_path / "table/_scores") == 10
    assert regressor().predict_to(tmp_path / "table/*.parquet", tmp_path / "table/scores") == 10


@pytest.mark.parametrize("name", ["scratch", "simplecache", "a/b"])
def test_a_relative_path_is_no_protocol(tmp_path, monkeypatch, name):
    monkeypatch.chdir(tmp_path)
    assert Place.of(name).path == str(tmp_path / name)
