"""Wrong clocks for real processes."""

from pathlib import Path

from .process import build_library


class WrongClocks:
    """Sets the wall clock and the monotonic one of a member wrong together. It keeps its files in `directory`."""

    def __init__(self, directory: Path):
        self._directory = directory
        self._library = build_library("wrong_clocks", directory)

    def wrapper(self, member: Path) -> list[str]:
        """To put before the command of the member with that directory."""
        return ["env", f"LD_PRELOAD={self._library}", f"CLOCK_ERROR_LINK={self._link(member)}"]

    def set_error(self, member: Path, seconds: int) -> None:
        link = self._directory / "new.clocks"
        link.symlink_to(str(seconds))
        link.replace(self._link(member))

    def _link(self, member: Path) -> Path:
        return self._directory / f"{member.name}.clocks"
