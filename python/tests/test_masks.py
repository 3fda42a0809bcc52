"""A token that the process holds appears in no error, record or line of the log, whatever its form."""

import logging
import ssl
import uuid

import pytest

import muster
from muster._record.failures import Failures

FORMS = "{:.32}", "T+{}/x==", "{:.16}", "A{}'\\\"", "{0:.32}{0:.32}"


@pytest.fixture(params=["argument", "environment", "folder"])
def hold(request, monkeypatch, tmp_path):
    def held(form):
        token = form.format(uuid.uuid4().hex)
        settings = {"token": token} if request.param == "argument" else {}
        if request.param == "environment":
            monkeypatch.setenv("MUSTER_TOKEN", token)
        elif request.param == "folder":
            (tmp_path / "token").write_text(token)
            settings = {"credentials": tmp_path, "tls": ssl.create_default_context()}
        muster.Client("127.0.0.1:1", **settings).close()
        return token

    return held


@pytest.mark.parametrize("form", FORMS)
def test_a_token_is_hidden_everywhere(hold, form, caplog):
    token, failures = hold(form), Failures()
    try:
        raise ValueError(token, [f"MUSTER_TOKEN={token}"])
    except ValueError as error:
        failures.add(error)
        for name in "muster", "muster.progress":
            logging.getLogger(name).exception("It failed with %s", token)

    shown = [str(failures.kept), caplog.text, str(muster.DidNotHappenError(muster.Status.FAILED, f"no {token}"))]
    assert all("*" * 16 in text and token[6:16] not in text for text in shown)
    assert caplog.text.count("ValueError") >= 2
