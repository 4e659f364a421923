"""Each client installs in a clean environment, from a built file and from a git URL.

The commands are those of docs/clients.md. They need the package registries, and no database.
"""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
TSC = ROOT / "clients/typescript/node_modules/.bin/tsc"
MANUAL = (ROOT / "docs/clients.md").read_text()

PYTHON_PROGRAM = """
from importlib.metadata import packages_distributions
from tidemark import Client, RowId
Client().close()
print(packages_distributions()["tidemark"], RowId("t", "k").delete().json["op"])
"""
TYPESCRIPT_PROGRAM = """
import { Client, RowId } from "tidemark-client";
new Client("http://127.0.0.1:7400", { tlsCa: undefined }).close();
// @ts-expect-error The package's types were found.
export const wrong = () => new RowId("t", "k").incr("n", "one");
console.log(new RowId("t", "k").delete().op);
"""
RUST_PROGRAM = """
fn main() {
    let _client = tidemark_client::Client::new(["http://127.0.0.1:7400"]);
}
"""


def run(folder: Path, *command: str | Path) -> str:
    return subprocess.check_output(command, cwd=folder, text=True)


def as_in_manual(command: str, **values: Path | str) -> list[str]:
    """The words of `command`, which the manual must have, with its placeholders filled in."""
    assert command in MANUAL
    for name, value in values.items():
        command = command.replace(name, str(value))
    return [word.strip('"') for word in command.split()]


@pytest.fixture(scope="module")
def repository(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """A repository whose one commit has the files of this tree, as they are now."""
    copy = tmp_path_factory.mktemp("repository")
    listing = run(ROOT, "git", "ls-files", "--cached", "--others", "--exclude-standard")
    for name in filter(lambda name: (ROOT / name).exists(), listing.splitlines()):
        (copy / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, copy / name)
    run(copy, "git", "init", "--quiet")
    run(copy, "git", "add", ".")
    author = "-c", "user.name=test", "-c", "user.email=test@example.org"
    run(copy, "git", *author, "commit", "--quiet", "--message=A copy")
    return copy


@pytest.fixture(scope="module")
def packages(repository: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The built files of a release."""
    folder = tmp_path_factory.mktemp("packages")
    run(repository, "scripts/build-packages", folder)
    return folder


@pytest.fixture
def places(request: pytest.FixtureRequest, repository: Path) -> dict[str, Path | str]:
    """What the manual's placeholders stand for."""
    places: dict[str, Path | str] = {"GIT_URL": f"file://{repository}"}
    if "RELEASE" in request.getfixturevalue("command"):
        places["RELEASE/packages"] = request.getfixturevalue("packages")
    return places


@pytest.mark.parametrize(
    "command",
    [
        "pip install RELEASE/packages/tidemark_client-0.1.0-py3-none-any.whl",
        'pip install "git+GIT_URL#subdirectory=clients/python"',
    ],
)
def test_python(command: str, places: dict[str, Path | str], tmp_path: Path) -> None:
    run(tmp_path, sys.executable, "-m", "venv", "venv")
    run(tmp_path, "venv/bin/python", "-m", *as_in_manual(command, **places))
    printed = run(tmp_path, "venv/bin/python", "-I", "-c", PYTHON_PROGRAM)
    assert printed == "['tidemark-client'] delete\n"


@pytest.mark.parametrize(
    "command",
    ["npm install RELEASE/packages/tidemark-client-0.1.0.tgz", "npm install git+GIT_URL"],
)
def test_typescript(command: str, places: dict[str, Path | str], tmp_path: Path) -> None:
    (tmp_path / "package.json").write_text('{"type": "module"}')
    (tmp_path / "program.ts").write_text(TYPESCRIPT_PROGRAM)
    run(tmp_path, *as_in_manual(command, **places), "--no-audit")
    run(ROOT, "scripts/build-typescript")
    run(tmp_path, TSC, "--strict", "--module", "node20", "program.ts")
    assert run(tmp_path, "node", "program.js") == "delete\n"


@pytest.mark.parametrize(
    "command",
    ["cargo add --path TIDEMARK/crates/client", "cargo add --git GIT_URL tidemark-client"],
)
def test_rust(command: str, repository: Path, tmp_path: Path) -> None:
    run(tmp_path, "cargo", "init", "--quiet", "--name=program", "--vcs=none")
    (tmp_path / "src/main.rs").write_text(RUST_PROGRAM)
    # These keep the test to the versions that the project has already fetched and compiled.
    for name in "Cargo.lock", "rust-toolchain.toml":
        shutil.copy(ROOT / name, tmp_path)
    run(tmp_path, *as_in_manual(command, TIDEMARK=repository, GIT_URL=f"file://{repository}"))
    run(tmp_path, "cargo", "check", "--quiet", "--target-dir", ROOT / "target/packages")
