"""The ways in which one server can hold the same documents, none of which may change an answer."""

import contextlib
import dataclasses

from bson.errors import InvalidBSON
from bson.codec_options import CodecOptions, DatetimeConversion
from pymongo.errors import OperationFailure

CODEC = CodecOptions(datetime_conversion=DatetimeConversion.DATETIME_MS)
INVALID_TEXT = {"error": "text that is not UTF-8"}
WRITES = {"update", "delete", "findAndModify"}


@dataclasses.dataclass(frozen=True)
class Layout:
    name: str
    shard_key: dict | None = None
    indexed: bool = False
    in_transaction: bool = False


PLAIN = Layout("plain")
LAYOUTS = [
    PLAIN,
    Layout("indexed", indexed=True),
    Layout("hashed", shard_key={"_id": "hashed"}),
    Layout("keyed", shard_key={"k": "hashed"}, indexed=True),
    Layout("transaction", shard_key={"k": "hashed"}, in_transaction=True),
]


def has_output(command):
    return any("$out" in stage or "$merge" in stage for stage in command.get("pipeline", []))


def hinted(command, hint):
    if "deletes" in command:
        return {**command, "deletes": [{**statement, "hint": hint} for statement in command["deletes"]]}
    return {**command, "hint": hint}


class Subject:
    """One layout of some collections, on one server or router."""

    def __init__(self, client, name, layout):
        self.client, self.layout = client, layout
        self._database = client.get_database(f"{name}_{layout.name}", CODEC)
        self._indexes, self._collections, self._options = None, None, {}

    def answer(self, case):
        """The reply's code, or else its results and what a write leaves. Nothing if this layout cannot run it."""
        command, writes = case["command"], bool(WRITES & case["command"].keys())
        # `$merge` matches on the shard key too.
        if has_output(command) and self.layout.shard_key == {"k": "hashed"}:
            return None
        if "count" in command and self.layout.in_transaction:
            return None
        if "capped" in case.get("options", {}) and self.layout.shard_key:
            return None
        if any(index.get("unique") and index["name"] == "needed" for index in case["indexes"]) and self.layout.shard_key:
            return None
        if "hint" in case and self.client.is_mongos:
            command = hinted(command, case["hint"])
        self._load(case)
        if writes and not self.layout.in_transaction or has_output(command):
            self._collections = None
        try:
            with self._session() as session:
                answer = self._run(command, session)
                for name in ["main"] * writes + ["other", "made"] * has_output(command):
                    answer[name] = self._run({"find": name, "sort": {"_id": 1}}, session)["documents"]
                return answer
        except OperationFailure as failure:
            return {"error": failure.code}
        except InvalidBSON:
            return INVALID_TEXT

    def drop(self):
        self.client.drop_database(self._database)

    @contextlib.contextmanager
    def _session(self):
        """Ending the session aborts its transaction."""
        with self.client.start_session() as session:
            if self.layout.in_transaction:
                session.start_transaction()
            yield session

    def _run(self, command, session):
        ask = lambda command: self._database.command(command, session=session, codec_options=CODEC)
        reply = ask(command)
        for error in reply.get("writeErrors", []):
            raise OperationFailure(error["errmsg"], error["code"])
        if "cursor" not in reply:
            kept = {name: reply[name] for name in ("n", "nModified", "upserted", "value", "values") if name in reply}
            return {**kept, **dict(sorted(reply.get("lastErrorObject", {}).items()))}
        cursor, documents = reply["cursor"], reply["cursor"]["firstBatch"]
        while cursor["id"]:
            cursor = ask({"getMore": cursor["id"], "collection": cursor["ns"].partition(".")[2]})["cursor"]
            documents += cursor["nextBatch"]
        return {"documents": documents}

    def _load(self, case):
        # An index named `needed` is made in every layout, and may refuse another data set's documents.
        wanted = [index for index in case["indexes"] if self.layout.indexed or index["name"] == "needed"]
        is_unsuited = self._indexes != wanted and any(index["name"] == "needed" for index in self._indexes or [])
        if self._indexes is None or is_unsuited or self._options != case.get("options", {}):
            self._indexes, self._collections, self._options = [], None, case.get("options", {})
            self.drop()
            for name in case["collections"]:
                self._database.create_collection(name, **self._options)
                if self.layout.shard_key:
                    namespace = f"{self._database.name}.{name}"
                    self.client.admin.command("shardCollection", namespace, key=self.layout.shard_key)
        if self._collections is not case["collections"]:
            for name in [*case["collections"], "made"]:
                self._database[name].delete_many({})
                if case["collections"].get(name):
                    self._database[name].insert_many(case["collections"][name])
            for name, view in case.get("views", {}).items():
                self._database.drop_collection(name)
                self._database.command("create", name, **view)
        if self._indexes != wanted:
            for name in case["collections"]:
                self._database[name].drop_indexes()
                self._database.command("createIndexes", name, indexes=wanted)
        self._indexes, self._collections = wanted, case["collections"]
