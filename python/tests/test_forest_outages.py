"""A fit outlasts a cut between one of its processes and the cluster, however long that is."""

import threading
import uuid

import pytest
from conftest import free_ports
from drawn_forests import nodes_of
from fitted_models import FEATURES, sales

import muster
import muster.worker
from muster._forest import table
from muster.sklearn import RandomForestRegressor


def fitted(run=None):
    forest = RandomForestRegressor(3, growth="levels", random_state=0, run=run)
    return nodes_of(forest.fit(sales(500), sales(500).amount, features=FEATURES))


@pytest.mark.parametrize("cut_off", ["worker", "driver"])
def test_a_cut_that_outlasts_the_usual_deadline_changes_nothing(cluster, proxy, monkeypatch, each_engine, cut_off):
    expected, nodes, cuts = fitted(), proxy.nodes, []
    behind, direct = {"cluster": proxy.address, "nodes": "only-given"}, {"cluster": ",".join(cluster.nodes)}

    def grow_while_cut_off(*arguments, grow=table.Table.grow):
        if not cuts:
            monkeypatch.setattr(procedures_of[cut_off], "default_deadline", 0.2)
            proxy.nodes = [f"127.0.0.1:{free_ports(1)}"]
            proxy.cut()
            cuts.append(threading.Timer(2, setattr, [proxy, "nodes", nodes]))
            cuts[0].start()
        return grow(*arguments)

    def note_client(client=muster.worker.client):
        procedures_of["worker"] = client()._session.driver().engine.procedures
        return client()

    def launch(event):
        muster.worker.handler({**event, **(behind if cut_off == "worker" else direct), "idle": 5})

    monkeypatch.setattr(table.Table, "grow", grow_while_cut_off)
    monkeypatch.setattr(muster.worker, "client", note_client)
    with muster.Client(cluster.nodes) as client:
        client.ready()
        behind["cluster"] = f"{client.cluster_id}@{proxy.address}"
    with muster.Run(uuid.uuid4().hex, 1, launch=launch, **(behind if cut_off == "driver" else direct)) as night:
        procedures_of = {"driver": night.client._session.driver().engine.procedures}
        assert fitted(night) == expected
    assert cuts
