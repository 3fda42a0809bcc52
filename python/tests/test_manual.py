import re
import uuid

from conftest import ROOT, command, output_of, python


def examples(page, which=slice(None)):
    found = re.findall(r"```python\n(.*?)```", (ROOT / page).read_text(encoding="utf-8"), re.S)
    assert found
    return "\n".join(found[which])


def test_the_readmes_forest(run):
    assert output_of(python("-c", examples("README.md", slice(1)) + "print(model.score(X, y) > 0.99)")) == "True\n"


def test_the_readmes_example_prints_what_it_says_every_time(run, tmp_path):
    program = tmp_path / "squares.py"
    program.write_text(examples("README.md", slice(1, 2)))
    for _ in range(2):
        assert f"# {output_of(python(program))}" in program.read_text()


def test_the_tutorials_workers_agree_even_if_one_comes_late(run):
    program, name = examples("docs/tutorial.md"), f"kmeans-{uuid.uuid4()}"
    token = command("namespace", "create", name, "--ttl", "1h").strip()
    workers = [python("-c", program, token) for _ in range(2)]
    printed = {output_of(worker) for worker in workers} | {output_of(python("-c", program, token))}
    assert printed == {"[[-5.0, -5.0], [5.0, 5.0]]\n"}
    command("namespace", "drop", name)


def test_the_clients_page_runs(run):
    output_of(python("-c", examples("docs/python-client.md")))


def test_the_page_on_runs(run):
    assert output_of(python("-c", examples("docs/runs.md"))) == "[0.0, 1000000.0, 2000000.0]\n[0, 1, 4]\n"


def test_the_guide_to_forests(run):
    output_of(python("-c", examples("docs/forests.md")))


def test_the_reference_of_forests_has_the_workers_grow_scikit_learns_trees(run):
    counting = """
from muster._run import executor
calls, submit = [], executor.Executor._submit
executor.Executor._submit = lambda *given, **named: calls.append(1) or submit(*given, **named)
"""
    assert int(output_of(python("-c", counting + examples("docs/forest-reference.md") + "print(len(calls))"))) > 0


def test_the_page_on_tasks(run):
    assert output_of(python("-c", examples("docs/tasks.md"))).split() == ["90", "21253400"]


def test_the_guide_to_rounds_prints_what_it_says(run, tmp_path):
    program = tmp_path / "rounds.py"
    program.write_text(examples("docs/rounds.md"))
    said = re.search(r"```text\n(.*?)```", (ROOT / "docs/rounds.md").read_text(encoding="utf-8"), re.S)[1]
    assert output_of(python(program)) in {said.replace("tree 5", f"tree {tree}") for tree in range(4, 8)}


def test_the_page_on_namespaces(run):
    assert output_of(python("-c", examples("docs/namespaces.md"))) == "1\n"


def test_the_page_on_errors(run):
    assert output_of(python("-c", examples("docs/errors.md"))) == "True\n"
