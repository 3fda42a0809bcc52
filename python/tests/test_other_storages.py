"""File systems that are neither a disk nor asynchronous: FTP, and PyArrow's, of which HDFS is one."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from socketserver import StreamRequestHandler, ThreadingTCPServer

import pyarrow.fs
import pytest
from drawn_forests import nodes_of, on_threads
from fitted_models import FEATURES, regressor, sales
from known_bugs import known_bug, should

from muster._lake.listing import files_in
from muster._storage import Place, retries
from muster.sklearn import RandomForestRegressor, load

DAYS = [f"day={day}/0.csv" for day in range(8)]


class Ftp(StreamRequestHandler):
    """Enough of it to list and to fetch. The server's `fault_for` may give another answer to a command."""

    disable_nagle_algorithm = True

    def handle(self):
        self.say("220 Ready")
        with socket.create_server(("127.0.0.1", 0)) as passive:
            for line in self.rfile:
                command, _, name = line.decode().strip().partition(" ")
                path = self.server.folder / name.lstrip("/")
                if command == "PASV":
                    self.say("227 (127,0,0,1,{},{})".format(*divmod(passive.getsockname()[1], 256)))
                elif command in ("MLSD", "LIST", "RETR"):
                    with passive.accept()[0] as data:
                        fault = self.server.fault_for(command, name) or (not path.exists() and "550 Missing")
                        if not fault:
                            self.say("150 Here")
                            data.sendall(path.read_bytes() if command == "RETR" else self.listing(path))
                    self.say(fault or "226 Done")
                else:
                    self.say("200 Yes")

    def listing(self, path):
        lines = (
            f"type={'dir' if own.is_dir() else 'file'};size={own.stat().st_size}; {own.name}\r\n"
            for own in path.iterdir()
        )
        return "".join(lines).encode()

    def say(self, line):
        self.wfile.write(f"{line}\r\n".encode())


@pytest.fixture
def ftp(tmp_path):
    for name in DAYS:
        (Place.of(str(tmp_path)) / "sales" / name).write(name.encode())
    (tmp_path / "sales/empty").mkdir()
    with ThreadingTCPServer(("127.0.0.1", 0), Ftp) as server:
        server.daemon_threads, server.folder, server.fault_for = True, tmp_path, lambda *_: None
        server.url = f"ftp://127.0.0.1:{server.server_address[1]}/sales"
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def listed(ftp, form):
    return [file.url.removeprefix(f"{ftp.url}/") for file in files_in(f"{ftp.url}{form}")]


def test_threads_take_turns_on_one_connection(ftp, caplog):
    assert listed(ftp, "/*/*.csv") == DAYS
    folder = Place.of(ftp.url)
    with ThreadPoolExecutor(8) as threads:
        assert list(threads.map(lambda name: (folder / name).read().decode(), DAYS)) == DAYS
    assert "Trying again" not in caplog.text


@pytest.mark.parametrize("form", ["", "/*/*.csv"])
@pytest.mark.parametrize("folder", ["/", "/sales", "/sales/day=3"])
def test_a_listing_that_fails_once_is_made_again(ftp, form, folder):
    faults = iter(["450 Busy"])
    ftp.fault_for = lambda _, name: name == folder and next(faults, None)
    assert listed(ftp, form) == DAYS


@pytest.mark.parametrize("fault", ["450 Busy", "550 Forbidden"])
def test_a_listing_that_fails_for_good_is_an_error(ftp, monkeypatch, fault):
    monkeypatch.setattr(retries, "SECONDS_OF_TRYING", 0)
    ftp.fault_for = lambda _, name: name == "/sales/day=3" and fault
    with pytest.raises(OSError, match="day=3"):
        listed(ftp, "")


def test_a_busy_servers_file_is_not_taken_for_missing(ftp):
    faults = iter(["425 No connection"])
    ftp.fault_for = lambda *_: next(faults, None)
    assert (Place.of(ftp.url) / DAYS[0]).read() == DAYS[0].encode()
    with pytest.raises(FileNotFoundError):
        (Place.of(ftp.url) / "missing").read()
    assert not (Place.of(ftp.url) / "missing/file").details()


@known_bug("errors quote a source's URL as it was given")
def test_an_error_does_not_show_the_password_in_a_sources_url(ftp):
    with pytest.raises(FileNotFoundError) as caught:
        files_in(ftp.url.replace("://", "://ann:sesame@") + "/missing")
    should("sesame" not in str(caught.value))


def test_hdfs_holds_a_table_a_model_and_working_files(run, tmp_path, monkeypatch):
    def fitted(root, night):
        forest = RandomForestRegressor(2, growth="levels", random_state=0, run=night)
        return nodes_of(forest.fit(f"{root}/sales", "amount", features=FEATURES))

    monkeypatch.setattr(pyarrow.fs, "HadoopFileSystem", lambda *_, **__: pyarrow.fs.LocalFileSystem())
    (tmp_path / "sales").mkdir()
    sales(300).to_parquet(tmp_path / "sales/0.parquet")
    root = f"hdfs://127.0.0.1:8020{tmp_path}"
    assert Place.of(f"{root}/sales/0.parquet").read_ranges([(0, 2), (2, 4)]) == {0: b"PA", 2: b"R1"}
    with on_threads(storage=f"{root}/scratch") as night:
        assert fitted(root, night) == fitted(tmp_path, None)
    regressor().save(f"{root}/model")
    assert nodes_of(load(f"{root}/model")) == nodes_of(regressor())
