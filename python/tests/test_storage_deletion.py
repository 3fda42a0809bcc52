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
            storage.delete_folder(folder)
        else:
            storage.delete(folder, "a")
    assert sorted(path.name for path in tmp_path.rglob("*")) == ([] if whole else ["b", "c", "run"])
