"""The project's source files, as the checks of format and the linters want them."""

from pathlib import Path

from lab.layout import ROOT

FOLDERS = ("src", "examples", "tools", "tests", "packaging", "spec")
UNCHECKED_PYTHON = Path(__file__).with_name("unchecked_python.txt")


def _files() -> list[Path]:
    found = (path for folder in FOLDERS for path in Path(ROOT, folder).rglob("*"))
    return sorted(path for path in found if path.is_file() and "node_modules" not in path.parts)


def cpp() -> list[str]:
    return [str(path) for path in _files() if path.suffix in (".c", ".cc", ".h")]


def _is_python(path: Path) -> bool:
    if path.suffix:
        return path.suffix == ".py"
    first_line = path.read_bytes().partition(b"\n")[0]
    return first_line.startswith(b"#!") and b"python" in first_line


def checked_python() -> list[str]:
    """Relative to the project's root."""
    names = (str(path.relative_to(ROOT)) for path in _files() if _is_python(path))
    unchecked = UNCHECKED_PYTHON.read_text().splitlines()
    return [name for name in names if name not in unchecked]


def is_test(name: str) -> bool:
    in_tests = name.startswith("tests/") and not name.startswith("tests/system/runner/")
    return in_tests or name.endswith("_test.py")
