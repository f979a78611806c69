"""The binary's build script, on a stand-in crate that compiles in a moment and lies outside `.cargo/config.toml`'s reach."""

import os
import shutil
import subprocess

import pytest
from harness import ROOT

pytestmark = pytest.mark.waybill_only

MANIFEST = """
package = { name = "stand-in", edition = "2024" }
build-dependencies = { pkg-config = "0.3" }
"""


@pytest.fixture
def source(tmp_path):
    source = tmp_path / "source"
    crate = source / "crates/waybill"
    (crate / "src").mkdir(parents=True)
    shutil.copy(ROOT / ".gitattributes", source)
    shutil.copy(ROOT / "crates/waybill/build.rs", crate)
    (crate / "COMMIT").write_text("$Format:%h$\n")
    (crate / "Cargo.toml").write_text(MANIFEST)
    (crate / "src/main.rs").write_text('fn main() { print!(env!("WAYBILL_COMMIT")) }')
    return source


def build_and_run(source, **variables):
    environment = {**os.environ, "PCRE2_SYS_STATIC": "1", "CARGO_TARGET_DIR": f"{source}.target", **variables}
    command = ["cargo", "run", "--offline"]
    return subprocess.run(command, cwd=source / "crates/waybill", env=environment, capture_output=True, text=True, check=False)


def git(directory, *arguments):
    return subprocess.check_output(["git", "-c", "user.name=t", "-c", "user.email=t@example.com", *arguments], cwd=directory, text=True)


def commit(directory):
    git(directory, "init", "--quiet")
    git(directory, "add", ".")
    git(directory, "commit", "--quiet", "--allow-empty", "--message", "change")
    return git(directory, "rev-parse", "HEAD")


def test_a_checkout_names_each_new_commit_and_otherwise_rebuilds_nothing(source):
    for _ in range(2):
        assert commit(source)[:8] == build_and_run(source).stdout
    assert "Compiling" not in build_and_run(source).stderr


def test_an_archive_names_its_commit(source, tmp_path):
    head = commit(source)
    git(source, "archive", "--output", tmp_path / "source.tar", "HEAD")
    shutil.unpack_archive(tmp_path / "source.tar", tmp_path / "unpacked")
    assert build_and_run(tmp_path / "unpacked").stdout == head[:7]


def test_a_bare_copy_does_not_name_the_repository_around_it(source, tmp_path):
    commit(tmp_path)
    assert build_and_run(source).stdout == "unknown"


@pytest.mark.skipif(not shutil.which("pkg-config"), reason="only pkg-config finds the system's copy")
def test_the_systems_pcre2_is_refused(source, tmp_path):
    (tmp_path / "libpcre2-8.pc").write_text("Name: libpcre2-8\nDescription: PCRE2\nVersion: 10.42\nLibs: -lpcre2-8\n")
    refused = build_and_run(source, PKG_CONFIG_PATH=str(tmp_path), PCRE2_SYS_STATIC="")
    assert refused.returncode != 0 and "PCRE2_SYS_STATIC=1" in refused.stderr
    assert build_and_run(source, PKG_CONFIG_PATH=str(tmp_path)).returncode == 0
