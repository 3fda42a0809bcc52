"""Each request of a job is failed, delayed or cut in turn, and the job's result is the same."""

import asyncio
import itertools
import logging
import uuid
from types import SimpleNamespace

import fsspec
import numpy
import pytest
from drawn_forests import nodes_of, on_threads
from faulty_s3 import faulty_s3
from fitted_models import FEATURES, regressor, sales

from muster._lake.listing import files_in
from muster._storage import Place, retries, systems
from muster.sklearn import RandomForestRegressor, load


@pytest.fixture
def lab(s3, run, monkeypatch):
    direct = fsspec.filesystem("s3", use_listings_cache=False)
    direct.pipe(f"{s3}/sales/day=1/0.parquet", sales(300, 1).to_parquet())
    direct.pipe(f"{s3}/sales/day=2/0.csv", sales(300, 2).to_csv(index=False).encode())
    with faulty_s3(monkeypatch) as proxy, on_threads(storage=f"{s3}/scratch") as night:
        yield SimpleNamespace(url=s3, direct=direct, proxy=proxy, night=night)


def listing(lab):
    globs = "*/*", "day=?", "**/0.*", "day=1", "day=2/0.csv"
    return [[file.url for file in files_in(f"{lab.url}/sales/{glob}")] for glob in globs]


def predicting(lab):
    regressor().predict_to(f"{lab.url}/sales/*/*.csv", f"{lab.url}/scores", keep="id")
    names = [name for name in lab.direct.find(f"{lab.url}/scores") if "_muster" not in name]
    return lab.direct.cat(names)


def saving(lab):
    regressor().save(url := f"{lab.url}/models/{uuid.uuid4().hex}")
    return nodes_of(load(url))


def calling(lab):
    shared = lab.night.share(offset := numpy.random.default_rng().integers(100, size=40_000))
    return (lab.night.executor.submit(numpy.add, shared, numpy.arange(40_000)).result() - offset).tolist()


def fitting(lab):
    forest = RandomForestRegressor(2, growth="levels", random_state=0, run=lab.night)
    return nodes_of(forest.fit(f"{lab.url}/sales/day=1", "amount", features=FEATURES))


def spoil_each(lab, job, faults, kind=""):
    expected = job(lab)
    for number in itertools.count():
        spoilt = lab.proxy.spoil(number, faults[number % len(faults)], kind)
        assert job(lab) == expected, spoilt
        if not spoilt:
            return number


@pytest.mark.parametrize(
    "faults",
    [["error", "refusal", "throttle"], ["lost answer", "silence"], ["cut", "short"]],
    ids=["fail", "delay", "cut"],
)
@pytest.mark.parametrize("job", [listing, predicting, saving, calling, fitting])
def test_one_spoilt_request_changes_no_result(lab, job, faults):
    assert spoil_each(lab, job, faults, "GET" * ("cut" in faults)) >= 2


def test_data_that_is_damaged_on_its_way_is_read_again(lab):
    assert spoil_each(lab, calling, ["flip"], "GET") >= 2


@pytest.mark.parametrize("fault", ["error", "refusal"])
def test_a_listing_is_whole_or_an_error_if_one_request_fails_for_good(lab, monkeypatch, fault):
    monkeypatch.setattr(retries, "SECONDS_OF_TRYING", 0.02)
    expected, errors = listing(lab), 0
    for request in set(lab.proxy.requests):
        lab.proxy.fault_for = {request: fault}.get
        try:
            assert listing(lab) == expected, request
        except OSError:
            errors += 1
    assert errors >= 5


def test_a_role_that_may_list_only_a_globs_prefix_reads_it(lab, caplog):
    def as_role(request):
        return "refusal" if "list-type" in request and "/sales/day=" not in request else None

    lab.proxy.fault_for = as_role
    assert [file.url.rpartition("/")[2] for file in files_in(f"{lab.url}/sales/day=*/0.*")] == ["0.parquet", "0.csv"]
    assert caplog.text.count("may not be listed") == 1


def test_a_role_that_may_not_look_for_icebergs_log_is_warned(lab, caplog):
    lab.direct.pipe(f"{lab.url}/table/data/0.csv", b"a")
    lab.proxy.fault_for = lambda request: "refusal" if "metadata" in request else None
    assert len(files_in(f"{lab.url}/table/data")) == 1
    assert "metadata may not be listed" in caplog.text


def test_a_silent_store_is_given_up_though_its_client_would_wait(lab, monkeypatch, caplog):
    monkeypatch.setitem(fsspec.config.conf["s3"], "config_kwargs", {"read_timeout": 3600})
    monkeypatch.setattr(systems, "SILENT_SECONDS", 0.1)
    monkeypatch.setattr(retries, "SECONDS_OF_TRYING", 0.3)
    lab.proxy.fault_for = lambda _: "silence"
    file = Place.of(f"{lab.url}/file")
    for request in file.details, lambda: file.read(5), lambda: file.read_range(0, 5), lambda: file.write(b"rows"):
        with caplog.at_level(logging.WARNING), pytest.raises(OSError, match="file has failed for"):
            request()
    assert caplog.text.count("Trying again") == 4


def test_credentials_that_come_late_are_found(lab, monkeypatch, tmp_path, caplog):
    class Giver(logging.Handler):
        def emit(self, _):
            (tmp_path / "keys").write_text("[default]\naws_access_key_id = dummy\naws_secret_access_key = dummy\n")

    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "keys"))
    monkeypatch.setattr(systems, "_stores", {})
    with pytest.raises(OSError, match="NoCredentials"):
        files_in(f"{lab.url}/sales")
    monkeypatch.setattr(logging.getLogger("muster"), "handlers", [Giver()])
    assert Place.of(f"{lab.url}/sales/day=2/0.csv").read_range(0, 2) == b"id"


def test_an_upload_in_parts_outlasts_the_loss_of_its_last_answer(lab):
    data, lost = bytes(range(256)) * (51 << 12), iter(["lost answer"])
    fsspec.config.conf["s3"]["config_kwargs"] = {}
    lab.proxy.fault_for = lambda request: next(lost, None) if "POST" in request and "uploadId" in request else None
    (file := Place.of(f"{lab.url}/large")).write(data)
    file.read_into(room := memoryview(bytearray(len(data))))
    assert room == data
    assert next(lost, None) is None


@pytest.mark.parametrize("name", ["job[3]", "job*", "job-3"])
def test_a_folder_is_deleted_by_its_literal_name_even_if_deleting_in_bulk_does_nothing(lab, monkeypatch, name):
    others = [f"{lab.url}/job3/a", f"{lab.url}/{name}-other/a"]
    lab.direct.pipe(dict.fromkeys([*others, f"{lab.url}/{name}/a", f"{lab.url}/{name}/b/c"], b"rows"))
    monkeypatch.setattr(type(lab.direct), "_bulk_delete", lambda *_: asyncio.sleep(0, []))
    Place.of(f"{lab.url}/{name}").remove_folder()
    assert {f"s3://{path}" for path in lab.direct.find(lab.url) if "/job" in path} == set(others)


def test_a_fit_returns_its_forest_though_its_files_cannot_be_deleted_until_the_run_is_closed(lab):
    expected = fitting(lab)
    lab.proxy.fault_for = lambda request: "refusal" if request.startswith(("DELETE", "POST")) else None
    assert fitting(lab) == fitting(lab) == expected
    assert lab.direct.du(f"{lab.url}/scratch")
    lab.proxy.fault_for = lambda _: None
    lab.night.close()
    assert not lab.direct.du(f"{lab.url}/scratch")


def test_the_parts_that_a_dead_writer_has_uploaded_go_with_its_folder(lab):
    bucket, prefix, _ = lab.direct.split_path(lab.url)
    for key in "job/file", "job-other/file":
        lab.direct.call_s3("create_multipart_upload", Bucket=bucket, Key=f"{prefix}/{key}")
    Place.of(f"{lab.url}/job").remove_folder()
    left = lab.direct.call_s3("list_multipart_uploads", Bucket=bucket, Prefix=prefix)["Uploads"]
    assert [upload["Key"] for upload in left] == [f"{prefix}/job-other/file"]


def test_a_role_that_may_list_only_its_partitions_reads_them_and_is_warned(lab, caplog):
    lab.proxy.fault_for = lambda request: "refusal" if "prefix=" in request and "day=" not in request else None
    assert len(files_in([f"{lab.url}/sales/day=1", f"{lab.url}/sales/day=2"])) == 2
    assert caplog.text.count("sales may not be listed") == len(caplog.messages) == 1
