"""The guide's script on a real control plane, with a process in place of each pod's container."""

import sys

import pyarrow.parquet
from conftest import eventually, output_of, python
from platforms import Processes, kubernetes_on_loopback, objects, worker_environment
from test_launchers import variables_of
from test_manual import examples


def test_the_guides_script_trains_a_forest_on_kubernetes(run, tmp_path, monkeypatch):
    monkeypatch.setenv("MUSTER_STORAGE", str(tmp_path / "storage"))
    table = pyarrow.table({"price": range(200), "still": [1] * 200, "label": [row > 99 for row in range(200)]})
    pyarrow.parquet.write_table(table, tmp_path / "sales.parquet")
    script = examples("docs/workers-on-kubernetes-or-slurm.md")
    with kubernetes_on_loopback(tmp_path), Processes() as processes:
        eventually(lambda: objects("serviceaccounts", "default"))
        with python("-c", script, "kubernetes", tmp_path / "sales.parquet", 1) as driver:
            try:
                eventually(lambda: objects("pods", "default"))
                pod = objects("pods", "default")[0]
                _, *arguments = pod["spec"]["containers"][0]["command"]
                processes.start(sys.executable, *arguments, env=worker_environment(**variables_of(pod)))
                assert output_of(driver) == "price 1.00\nstill 0.00\n"
            finally:
                driver.kill()
