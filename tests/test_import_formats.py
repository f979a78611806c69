"""`waybill import` reads files as MongoDB's tools and people save them, and replaces nothing with a part of one.

In `from_mongodb`, version 100.13 of those tools wrote `sharded`, its archive and the three small exports, from a sharded MongoDB 8.3.
"""

import datetime
import gzip
import json
import shutil
import subprocess
from pathlib import Path

import bson
import pytest
from harness import WAYBILL, eventually, ids, locate
from test_tools_lose_nothing import client, own  # noqa: F401
from tools import relay, started, waybill

# ruff: noqa: F811
pytestmark = pytest.mark.waybill_only

FROM_MONGODB = Path(__file__).parent / "from_mongodb"
ARCHIVE = gzip.decompress((FROM_MONGODB / "sharded.archive.gz").read_bytes())
AT = datetime.datetime(2024, 3, 4, 8)
PORTS = [{"_id": 1, "name": "Malmö", "zip": "0211"}, {"_id": 2, "name": 'Köln, "Süd"', "zip": 50667}]
LINES = "".join(json.dumps(port, ensure_ascii=False) + "\n" for port in PORTS)
TABLE = '_id,name,zip\n1,Malmö,0211\n2,"Köln, ""Süd""",50667\n'


@pytest.fixture
def load(own, tmp_path):
    def load(name, content, *flags, succeeds=True):
        (tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        return waybill("import", "--uri", own.uri, "--from", tmp_path / name, "--db", "yard", *flags, succeeds=succeeds)

    return load


def found(collection):
    return list(collection.find(sort=[("_id", 1)]))


SAVED = [
    ("ports.JSONL", "\ufeff" + LINES.replace("\n", "\r\n\r\n"), []),
    ("ports.json", LINES.encode("utf-16"), []),
    ("ports.json", LINES.encode("cp1252"), ["--encoding", "windows-1252"]),
    ("ports.Json.GZ", gzip.compress(json.dumps(PORTS, indent=2).encode()), []),
    ("ports.json", json.dumps(PORTS[0]) + "\n" + json.dumps(PORTS[1], indent=0), []),
    ("ports.CSV", "\ufeff" + TABLE.replace("\n", ",\r\n") + ",,,\r\n", []),
    ("ports.csv", '_id;name;zip\n1;Malmö;0211\n2;"Köln, ""Süd""";50667', ["--delimiter", ";"]),
    ("ports.txt", TABLE.split("\n", 1)[1], ["-c", "ports", "--type", "csv", "--fields", "_id,name,zip"]),
    ("ports.tsv", '_id\tname\tzip\n1\tMalmö\t0211\n2\tKöln, "Süd"\t50667\n'.encode("utf-16"), ["--headerline"]),
]


def test_a_file_gives_the_same_documents_however_it_was_saved(client, load):
    for name, content, flags in SAVED:
        load(name, content, "--drop", *flags)
        assert found(client.yard.ports) == PORTS, (name, flags)
        assert client.yard.list_collection_names() == ["ports"]
        client.yard.ports.delete_many({})


def test_columns_have_types_and_dates_have_older_forms(client, load):
    header = "_id.int64(),to.zip.string(),tags.0.auto(),tags.1.auto(),at.date(2006-01-02 15:04),ok.boolean(),seal.binary(hex),due.decimal()"
    flags = ["--columnsHaveTypes", "--ignoreBlanks", "--useArrayIndexFields"]
    said = load("typed.csv", f"{header}\n1,12,a,,2024-03-04 08:00,TRUE,01ff,1.10\nx,,,,,,,\n", *flags, succeeds=False)
    wanted = {"to": {"zip": "12"}, "tags": ["a"], "at": AT, "ok": True, "seal": b"\1\xff", "due": bson.Decimal128("1.10")}
    assert found(client.yard.typed) == [{"_id": 1, **wanted}] and "row 3 (" in said and '"x" does not suit the column _id' in said

    assert "column n has both numbers and text" in load("mixed.csv", 'n, m\n7, a\n"1,200", b', "--trim")
    assert list(client.yard.mixed.find({}, {"_id": 0}, sort=[("n", 1)])) == [{"n": 7, "m": "a"}, {"n": "1,200", "m": "b"}]

    old = [{"$date": "2024-03-04T10:00:00.000+0200"}, {"$date": 1709539200000}, {"$binary": "AQID", "$type": "00"}]
    load("old.json", json.dumps({"_id": 1, "v": old}))
    assert client.yard.old.find_one()["v"] == [AT, AT, b"\1\2\3"]


def test_what_mongoexport_wrote_is_read(own, client):
    for name, at in [("pretty.json", AT), ("array.json", AT), ("table.csv", "2024-03-04T08:00:00.000Z")]:
        waybill("import", "--uri", own.uri, "--from", FROM_MONGODB / name, "-d", "yard", "-c", "pallets", "--drop")
        assert found(client.yard.pallets) == [{"_id": id, "site": f"S{id}", "at": at} for id in range(3)]


@pytest.mark.parametrize("source", ["sharded", "sharded/yard", "sharded.archive.gz", "-"])
def test_a_dump_of_a_sharded_mongodb_keeps_its_keys_whatever_its_storage(own, client, source):
    command = [WAYBILL, "import", "--uri", own.uri, "--drop", "--from", source if source == "-" else FROM_MONGODB / source]
    for _ in range(2):
        said = subprocess.run(command, input=ARCHIVE, capture_output=True, check=True, timeout=300).stderr.decode()
        yard = client.yard
        assert sorted(yard.list_collection_names()) == ["dear", "empty", "pallets", "tariffs"] and "Ignoring storageEngine" in said
        assert found(yard.pallets) == [{"_id": id, "site": f"S{id}", "at": AT} for id in range(20)]
        assert set(yard.pallets.index_information()) == {"_id_", "site_hashed", "at_1"}
        assert ids(yard.dear.find()) == [2] and yard.tariffs.options()["validator"] == {"cents": {"$gte": 0}}
        assert [(it["_id"], it["key"]) for it in client.config.collections.find()] == [("yard.pallets", {"site": "hashed"})]
    assert source == "-" or len(set(locate(yard.pallets, ({"site": f"S{id}"} for id in range(20))))) > 1


BSON = b"".join(bson.encode({"_id": id, "cents": id * 7919}) for id in range(5000))
UNREADABLE = [
    ("tariffs.bson.gz", gzip.compress(BSON)[:9000], "cannot be read"),
    ("tariffs.json.gz", gzip.compress(LINES.encode())[:-4], "cannot be read"),
    ("tariffs.json", json.dumps(PORTS)[:-1], "not closed"),
    ("tariffs.json", LINES + LINES, "E11000"),
    ("tariffs.json", LINES.encode("cp1252"), "--encoding"),
    ("tariffs.json", '{\n  "_id": 1,\n  "a": oops,\n  "b": [\n    {"_id": 2}\n  ]\n}', "at line 3 column"),
    ("tariffs.json", '{"at": {"$date": "2024-03-04 08:00"}}', "needs a time and an offset"),
    ("tariffs.csv", TABLE + '3,Oslo,"01', "quotation is not closed"),
    ("tariffs.csv", TABLE + "3,Os", "2 of the 3 columns"),
    ("tariffs.csv", TABLE.replace(",", ";"), "--delimiter"),
    ("tariffs.csv", "Tariffs,,\n" + TABLE, "no title"),
    ("tariffs.jsonl", "", "is empty"),
    ("tariffs.jsonl", "\ufeff\r\n", "is empty"),
    ("tariffs.csv", "_id,name,zip\n", "is empty"),
    ("tariffs.csv", "a,a.b\n1,2", "two columns"),
    ("tariffs.csv", 'sku,vessel,crates\nA,"Nordic Star,1\nB,Aurora,2\nC,"Baltic Queen",3\n', "row 2 (byte 18): a quotation"),
    ("tariffs.csv", 'sku,vessel\nA,"Nordic "Star""\n', "not doubled"),
    ("tariffs.csv", 'sku,vessel\nA, "Aurora"\n', "a space comes before"),
    ("tariffs.csv", "sku;weight, kg\nA;1,5\n", "--delimiter"),
    ("tariffs.csv", "sku\tweight, kg\nA\t1,5\n", "--delimiter"),
    ("tariffs.csv", "Tariffs\nsku;cents\nA;1\n", "--delimiter"),
    ("tariffs.tsv", '"_id"\t"owner"\n"P1"\t"Meier"\n', "--format csv --delimiter tab"),
    ("tariffs.tsv", '_id\towner\nP1\t"Meier, Hans"\n', "--format csv --delimiter tab"),
    ("tariffs.tsv", "crates\tweight\n1.200\t1,5\n", "thousands"),
    ("tariffs.tsv", "crates\tweight\n1.200\t1.300,50\n", "thousands"),
    ("tariffs.tsv", "crates\tweight\n" + "1.200\t1\n" * 120 + "1\t1,5\n", "thousands"),
    ("tariffs.tsv", "sku\tweight\nA\t1,5\nB\t2,25\n", "--decimal-mark"),
    ("tariffs.tsv", "sku\tweight\nA\t1,500\n", "--decimal-mark"),
    ("tariffs.tsv", "sku\tdrift\nA\t+1,5\nB\t+2,25\n", "--decimal-mark"),
    ("tariffs.tsv", "sku\tweight\nA\t1,500.25\n", "--decimal-mark"),
    ("tariffs.tsv", "sku\tweight\nA\t1\u00a0500,25\n", "--decimal-mark"),
    ("tariffs.tsv", "sku\tweight\nA\t1 500,25\n", "--decimal-mark"),
    ("tariffs.csv", "sep=;\n" + TABLE.replace(",", ";"), "Excel's sep="),
    ("tariffs.csv", "sep=,\n" + TABLE, "Excel's sep="),
    ("tariffs.json", '{"_id": 1, "kg": NaN}\n', "JSON has no NaN"),
    ("tariffs.json", '[{\n  "kg": -Infinity\n}]', "JSON has no Infinity"),
    ("tariffs.csv", "Tariffs, March\n\nsku,place\nA,Oslo\n", "title"),
    ("tariffs.csv", "Tariffs,,\nPrinted today,,\n,,\n" + TABLE, "title"),
    ("tariffs.csv", '"Tariffs, March"\n' + TABLE, "title"),
    ("tariffs.csv", "Larkspur Ltd.,,\n" + TABLE, "title"),
    ("tariffs.csv", "name\nMalm\ud800\n".encode("utf-16", "surrogatepass"), "damaged"),
    ("tariffs.csv", "name\nMalmö".encode("utf-16")[:-1], "damaged"),
    ("dump", ARCHIVE[:-40], "cut short"),
    ("dump", ARCHIVE.replace(b"S19", b"S91"), "checksum"),
]


@pytest.mark.parametrize(("name", "content", "cause"), UNREADABLE, ids=range(len(UNREADABLE)))
def test_nothing_is_replaced_by_a_file_that_is_not_whole(client, load, name, content, cause):
    client.yard.tariffs.insert_one({"_id": "live"})
    assert cause in load(name, content, "--drop", succeeds=False)
    assert cause == "E11000" or cause in load(name, content, "--dry-run", "--drop", succeeds=False)
    assert ids(client.yard.tariffs.find()) == ["live"]
    assert not [name for name in client.yard.list_collection_names() if name.startswith("tmp.")]


@pytest.mark.parametrize("content", ["Ada;1,5;\nBo;2,25;\n", "Ada;1,5\nBo;2,25\n3,75\n"])
def test_a_table_with_no_header_is_not_split_at_its_decimal_commas(client, load, content):
    client.yard.tariffs.insert_one({"_id": "live"})
    assert "--delimiter" in load("tariffs.csv", content, "--fields", "name,kg", "--drop", succeeds=False)
    assert ids(client.yard.tariffs.find()) == ["live"]


@pytest.mark.parametrize("content", ["sku,n\nA,1\n", "sku\tn\nA\t1\n", "sku,n;;\nA,1;;\n", '"sku,n"\n"A,1"\n', "Stock\nsku,n\nA,1\n"])
def test_a_table_that_the_given_delimiter_does_not_divide_replaces_nothing(client, load, content):
    client.yard.tariffs.insert_one({"_id": "live"})
    assert "leaves it one column" in load("tariffs.csv", content, "--delimiter", ";", "--drop", succeeds=False)
    assert ids(client.yard.tariffs.find()) == ["live"]


def test_decimal_commas_are_read_only_as_the_option_says(client, load):
    table = "_id\tkg\n1\t1,5\n2\t1.200\n3\t-1.300,25\n4\t1,200\n5\t+2,5\n"
    assert "row 2" in load("lots.tsv", table, succeeds=False) and not found(client.yard.lots)
    for mark, wanted in [("comma", [1.5, 1200, -1300.25, 1.2, 2.5]), ("point", ["1,5", 1.2, "-1.300,25", 1200, "+2,5"])]:
        load("lots.tsv", table, "--decimal-mark", mark, "--drop")
        assert [it["kg"] for it in found(client.yard.lots)] == wanted


def test_a_doubt_about_a_table_can_be_settled(client, load):
    for name, content, flags, wanted in [
        ("a.tsv", '_id\n"x"\n', ["--keep-quotes"], {"_id": '"x"'}),
        ("b.tsv", '"_id"\t"n"\n"x"\t1\n', ["--format", "csv", "--delimiter", "tab"], {"_id": "x", "n": 1}),
        ("c.csv", "_id,in;out\n1,2\n", ["--delimiter", ","], {"_id": 1, "in;out": 2}),
        ("d.tsv", '_id\tweight, kg\n1\t"net" 1,5\n', [], {"_id": 1, "weight, kg": '"net" 1,5'}),
    ]:
        load(name, content, *flags)
        assert found(client.yard[name[0]]) == [wanted]
    assert "--delimiter" in load("e.csv", "A;1,5\n", "--fields", "sku,weight", succeeds=False)


@pytest.mark.parametrize("bad", ["0", "0,Rome, IT"])
def test_a_bad_first_row_is_reported_by_its_number_like_any_other(client, load, bad):
    assert "row 4 (byte 14)" in load("ports.csv", f"_id,name\r\n\r\n\r\n{bad}\r\n1,Oslo\r\n", succeeds=False)
    assert ids(client.yard.ports.find()) == [1]


def test_no_number_or_code_is_changed(client, load):
    texts, numbers = ["12345678901234567.89", "1e-999", "0E1234", "12E3"], ["2.50", "1e-07", "1.23E+05", "0.10000000000000001", "0.0"]
    load("lots.csv", "_id,v\n" + "".join(f"{id},{text}\n" for id, text in enumerate(texts + numbers)))
    assert [it["v"] for it in found(client.yard.lots)] == [*texts, *map(float, numbers)]


def test_a_whole_number_that_json_would_round_is_reported(client, load):
    numbers = [2**63 - 1, 10**20, 2**64, 12345678901234567890123, -(2**63) - 1]
    lines = [json.dumps({"_id": id, "note": '"\\ 12345678901234567890123', "n": n}) for id, n in enumerate(numbers)]
    assert "too long to keep" in load("long.json", "\n".join(lines), succeeds=False)
    assert [it["n"] for it in found(client.yard.long)] == numbers[:3]


def test_no_typed_value_is_changed(client, load):
    for kind, bad, good, wanted in [
        ("double()", "1e999", "1e3", 1000),
        ("date(02.01.2006 15 -0700)", "04.03.00 08 +0000", "04.03.2024 08 +0000", AT),
        ("date_ms(yyyy-M-d H)", "24-3-4 8", "2024-3-4 8", AT),
        ("date_oracle(DD MON YYYY HH24)", "04 MAR 24 08", "04 MAR 2024 08", AT),
    ]:
        assert "row 2" in load("typed.csv", f"v.{kind}\n{bad}\n{good}\n", "--columns-have-types", succeeds=False)
        assert client.yard.typed.distinct("v") == [wanted]
        client.yard.typed.drop()


def test_bson_is_told_from_gzip_by_its_bytes(client, load):
    like_gzip = bson.encode({"_id": 1, "text": "x" * 559_878})
    assert like_gzip[:4] == gzip.compress(b"")[:4]
    for content in like_gzip, gzip.compress(like_gzip, mtime=0):
        load("scans.bson", content, "--drop")
        assert ids(client.yard.scans.find()) == [1]


def test_nothing_is_replaced_by_a_pipe_that_is_cut_short(own, client):
    client.yard.tariffs.insert_one({"_id": "live"})
    waybill("import", "--uri", own.uri, "--from", "-", "-d", "yard", "-c", "tariffs", "--drop", given=LINES[:-9], succeeds=False)
    assert ids(client.yard.tariffs.find()) == ["live"]
    assert not [name for name in client.yard.list_collection_names() if name.startswith("tmp.")]


@pytest.mark.parametrize("dropped_by_hand", [False, True])
def test_a_killed_import_replaces_nothing_and_the_next_clears_up(own, client, load, tmp_path, dropped_by_hand):
    load("ports.json", '{"_id": "live"}')
    (tmp_path / "ports.json").write_text(LINES)
    held = []
    with (
        relay(own, lambda name, *_: name == "insert" and not held.append(name)) as uri,
        started("import", "--uri", uri, "--from", tmp_path / "ports.json", "--db", "yard", "--drop"),
    ):
        eventually(lambda: held, "the import sends its documents")
    assert ids(client.yard.ports.find()) == ["live"]
    if dropped_by_hand:
        client.yard.ports.drop()
    load("ports.json", LINES, "--drop")
    assert client.yard.list_collection_names() == ["ports"] and found(client.yard.ports) == PORTS


def test_the_last_item_of_a_bad_document_is_not_stored(client, load):
    load("invoices.json", '{"_id": 1}\n{"_id": 2, "lines": [\n{"sku": 1},\n{"sku": 2}\n], "total": oops}\n', succeeds=False)
    assert ids(client.yard.invoices.find()) == [1]


def test_each_file_of_a_directory_is_loaded_or_named(own, client, tmp_path):
    (tmp_path / "dump/yard/2023").mkdir(parents=True)
    for name, text in {"A.JSON": LINES, "b.csv": TABLE, "c.txt": LINES, "2023/d.json": LINES, "._b.csv": "\0"}.items():
        (tmp_path / "dump/yard" / name).write_text(text)
    (tmp_path / "dump/yard/A.METADATA.JSON").write_text('{"options": {"flags": 1, "validator": {"zip": {"$exists": true}}}}')
    shutil.copy(FROM_MONGODB / "sharded.archive.gz", tmp_path / "dump")
    for flags, names in [(["--dry-run"], []), ([], ["A", "b"])]:
        said = waybill("import", "--uri", own.uri, "--from", tmp_path / "dump", *flags, succeeds=False)
        assert all(name in said for name in ["c.txt", "2023", "._b.csv", "sharded.archive.gz", "yard.A", "yard.b", "3 items"])
        assert sorted(client.yard.list_collection_names()) == names
    assert found(client.yard.A) == found(client.yard.b) == PORTS and "validator" in client.yard.A.options()
