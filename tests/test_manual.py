"""The manual's examples do what their pages say, and its references agree with the code."""

import contextlib
import io
import re
import subprocess

import pytest
from harness import ROOT, WAYBILL, free_ports

from scripts import markdown, reference

pytestmark = pytest.mark.waybill_only


def blocks(page, ports):
    """Each block of code, with its language and the output that the page shows under it. Only the ports differ from the page."""
    text = re.sub(r"127\.0\.0\.1:(2701[78])", lambda it: f"127.0.0.1:{ports[int(it[1]) - 27017]}", (ROOT / page).read_text())
    return re.findall(r"^```(sh|python)\n(.*?)^```\n(?:\n```text\n(.*?)^```)?", text, re.M | re.S)


def printed_by(code, variables):
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        exec(code, variables)
    return printed.getvalue()


@pytest.fixture
def variables():
    """Those of a reader's Python prompt."""
    names = {}
    yield names
    if "client" in names:
        names["client"].close()


def test_the_readmes_example(cluster, client, variables):
    [code] = [code for language, code, _ in blocks("README.md", cluster.ports) if language == "python"]
    printed_by(code, variables)
    assert {stock["_id"]: stock["crates"] for stock in client.demo.stock.find()} == {"oslo": 0, "riga": 40}
    client.drop_database("demo")


@pytest.mark.parametrize(("page", "count", "database"), [("transactions", 4, "guide"), ("changing-documents", 3, "shapes")])
def test_a_guide(cluster, client, variables, page, count, database):
    examples = blocks(f"docs/develop/{page}.md", cluster.ports)
    assert len(examples) >= count
    for _, code, output in examples:
        assert printed_by(code, variables) == output, code
    client.drop_database(database)


def test_the_tutorial(tmp_path, variables):
    def shell(script):
        script = script.replace("/tmp/", f"{tmp_path}/").replace("cluster up ", f"cluster up --port {port} --set cache_mib=64 ")
        done = subprocess.run(["bash", "-ec", f'waybill() {{ "{WAYBILL}" "$@"; }}\n{script}'], capture_output=True, text=True, check=False)
        assert done.returncode == 0, script + done.stdout + done.stderr

    with free_ports() as port:
        *steps, (_, stop, _) = blocks("docs/start/tutorial.md", [port, port + 1])
        assert len(steps) >= 10
        try:
            for language, code, output in steps:
                if language == "sh":
                    shell(code)
                else:
                    assert printed_by(code, variables) == output, code
            # Closing it after the cluster has stopped would wait for a router.
            variables["client"].close()
        finally:
            shell(stop)


def test_the_references_are_current():
    generated = reference.pages()
    assert {name: (reference.FOLDER / name).read_text() for name in generated} == generated, "run `.venv/bin/python -m scripts.reference`"


def test_the_front_page_lists_every_page():
    manual = ROOT / "docs"
    listed = {manual / target for target in markdown.links((manual / "README.md").read_text())}
    assert set(manual.rglob("*.md")) - listed == {manual / "README.md"}
