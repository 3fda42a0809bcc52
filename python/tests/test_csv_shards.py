"""CSV shards as pandas, spreadsheets and people write them."""

import bz2
import gzip
import lzma

import pytest

forests = pytest.importorskip("muster.sklearn")
pandas = pytest.importorskip("pandas")
pyarrow = pytest.importorskip("pyarrow")

ROWS = ["width,mass,label", "1.5,30,ash", "2.5,20,ash", "7.5,10,oak", "8.5,40,oak"]


def fit(path, rows):
    text = "\n".join(rows).encode()
    path.write_bytes(gzip.compress(text) if path.suffix == ".gz" else text)
    return forests.RandomForestClassifier(1, bootstrap=False, max_features=None).fit([str(path)], "label")


@pytest.mark.parametrize("name", ["shard.csv", "shard.csv.gz"])
@pytest.mark.parametrize(
    "rows",
    [
        pytest.param([row.replace(",", ";") for row in ROWS], id="semicolons"),
        pytest.param([row.replace(",", "\t") for row in ROWS], id="tabs"),
        pytest.param([row + "," for row in ROWS], id="trailing commas"),
        pytest.param([f"{number or ''},{row}" for number, row in enumerate(ROWS)], id="an unnamed index"),
        pytest.param([*ROWS, "9.5,15, oak "], id="a padded label"),
    ],
)
def test_other_forms_of_a_table_give_the_same_forest(tmp_path, name, rows):
    model = fit(tmp_path / name, rows)
    assert model.classes_.tolist() == ["ash", "oak"]
    assert model.predict(pandas.DataFrame({"width": [4.9, 5.1], "mass": 0})).tolist() == ["ash", "oak"]


@pytest.mark.parametrize(
    ("suffix", "compress"),
    [
        ("gz", gzip.compress),
        ("bz2", bz2.compress),
        ("xz", lzma.compress),
        ("zst", lambda text: pyarrow.compress(text, "zstd", asbytes=True)),
    ],
)
def test_a_compressed_shard_is_read_whole_or_refused(tmp_path, suffix, compress):
    first, second = compress("\n".join([*ROWS, ""]).encode()), compress(b"9.5,15,elm\n" * 3)
    path = tmp_path / f"shard.csv.{suffix}"

    def classes_in(content):
        path.write_bytes(content)
        return forests.RandomForestClassifier(1).fit([str(path)], "label").classes_.tolist()

    assert classes_in(first + second) == classes_in(first + compress(b"") + second) == ["ash", "elm", "oak"]
    for spoiled in (second[: len(second) // 2], second[:-1], b"?" + second[1:]):
        with pytest.raises(ValueError, match=path.name):
            classes_in(first + spoiled)


@pytest.mark.parametrize("suffix", ["tar", "tar.gz", "tar.xz"])
def test_a_tar_archive_is_refused_with_a_url_that_works(tmp_path, suffix):
    path = tmp_path / f"shard.csv.{suffix}"
    pandas.DataFrame({"width": [1, 2], "label": ["ash", "oak"]}).to_csv(
        path, index=False, compression={"method": "tar", "archive_name": "shard.csv"}
    )
    forest = forests.RandomForestClassifier(1)
    with pytest.raises(ValueError, match="tar://NAME::URL"):
        forest.fit([str(path)], "label")
    assert forest.fit([f"tar://shard.csv::{path}"], "label").classes_.tolist() == ["ash", "oak"]


@pytest.mark.parametrize("label", ["OAK", "oak.", "\uff4f\uff41\uff4b"])
def test_labels_that_look_alike_stay_apart_with_a_warning(tmp_path, label):
    with pytest.warns(UserWarning, match="look alike"):
        assert len(fit(tmp_path / "shard.csv", [*ROWS, f"9.5,15,{label}"]).classes_) == 3
