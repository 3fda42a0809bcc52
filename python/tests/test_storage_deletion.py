"""A driver and its workers may delete the same files at once."""

import os

import pytest

from muster._run import storage

pytest.importorskip("fsspec")


@pytest.mark.parametrize("whole", [True, False])
def test_a_file_that_another_process_deletes_first_fails_nothing(tmp_path, monkeypatch, whole):
    folder, unlink = str(tmp_path / "run"), os.unlink
    for name in "abc":
        storage.write(folder, name, memoryview(b"rows"))

    def come_second(*arguments, **options):
        unlink(*arguments, **options)
        unlink(*arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(os, "unlink", come_second)
        patch.setattr(os, "remove", come_second)
        if whole:
            storage.place_of(folder).remove_folder()
        else:
            (storage.place_of(folder) / "a").remove()
    assert sorted(path.name for path in tmp_path.rglob("*")) == ([] if whole else ["b", "c", "run"])


def test_reading_or_deleting_an_object_takes_one_request(s3, monkeypatch):
    from s3fs import S3FileSystem

    def counted(files, method, *arguments, plain=S3FileSystem._call_s3, **options):
        requests.append(method)
        return plain(files, method, *arguments, **options)

    folder, requests = f"{s3}/run", []
    for name in "", "rows":
        storage.write(folder, f"part-{name}", memoryview(name.encode()))
    place = storage.place_of(folder)
    monkeypatch.setattr(S3FileSystem, "_call_s3", counted)
    assert [(place / "part-").read(), (place / "part-rows").read()] == [b"", b"rows"]
    for _ in range(2):
        (place / "part-rows").remove()
    assert requests == ["get_object"] * 2 + ["delete_object"] * 2
    with pytest.raises(FileNotFoundError):
        (place / "part-rows").read()
