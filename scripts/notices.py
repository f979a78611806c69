"""Prints the licences and copyright notices of everything that is linked into `waybill`. The packages carry the result."""

import json
import re
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
LICENCE_FILE = re.compile(r"(licen[cs]e|unlicense|copying|copyright|notice)(?!.*GPL)", re.IGNORECASE)

# Notices below a crate's top directory, mostly of the C and C++ libraries that it compiles. Those for code that is
# never compiled, such as lz4's command line, are left out, as is the GPL where a library offers another choice.
BUNDLED = {
    "aws-lc-sys": ["aws-lc/LICENSE", "aws-lc/third_party/fiat/LICENSE"],
    "decnumber-sys": ["decnumber/ICU-license.html"],
    "libmimalloc-sys": ["c_src/mimalloc/v3/LICENSE"],
    "lz4-sys": ["liblz4/lib/LICENSE"],
    "pcre2-sys": ["upstream/src/pcre2_compile.c", "upstream/deps/sljit/sljit_src/sljitLir.c"],
    "rust-librocksdb-sys": ["rocksdb/LICENSE.Apache", "rocksdb/LICENSE.leveldb"],
    "tracing-core": ["src/spin/LICENSE"],
    "zstd-sys": ["zstd/LICENSE"],
}

Crate = dict[str, Any]


def cargo(*arguments: str) -> str:
    return subprocess.check_output(["cargo", *arguments, "--locked"], cwd=ROOT, text=True)


def linked_crates() -> list[Crate]:
    tree = cargo("tree", "--package", "waybill", "--edges", "normal,no-proc-macro", "--prefix", "none")
    linked = {tuple(line.split()[:2]) for line in tree.splitlines()}
    crates = json.loads(cargo("metadata", "--format-version", "1", "--filter-platform", "host-tuple"))["packages"]
    return [crate for crate in crates if crate["source"] and (crate["name"], f"v{crate['version']}") in linked]


def notices(crate: Crate) -> Iterator[tuple[str, str]]:
    """Each notice's place in the crate, and its text."""
    top = Path(crate["manifest_path"]).parent
    own = sorted(path.name for path in top.iterdir() if path.is_file() and LICENCE_FILE.match(path.name))
    for name in own + BUNDLED.get(crate["name"], []):
        text = (top / name).read_text(encoding="utf-8", errors="replace")
        # A source file has its notice in the comments before the first directive.
        yield name, (text.partition("\n#")[0] if name.endswith(".c") else text).strip("\n")


def main() -> None:
    print("Waybill includes Rust's standard library (MIT OR Apache-2.0), and these crates.")
    print("Where there is a choice of licences and Apache-2.0 is one, Waybill takes that. The crates' own notices follow.\n")
    places = defaultdict(list)
    for crate in linked_crates():
        name = f"{crate['name']} {crate['version']}"
        print(f"{name}: {crate['license']}", *crate["authors"], sep="\n    ")
        for file, text in notices(crate):
            places[text].append(f"{name}, {file}")
    for text, files in places.items():
        print("", "=" * 80, *files, "=" * 80, "", text, sep="\n")


if __name__ == "__main__":
    main()
