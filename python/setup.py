"""Puts `muster.pth` beside the package, which `pyproject.toml` has no way to ask for."""

from setuptools import setup
from setuptools.command.build_py import build_py


class BuildWithPth(build_py):
    def run(self) -> None:
        super().run()
        self.mkpath(self.build_lib)
        self.copy_file("src/muster.pth", f"{self.build_lib}/muster.pth")


setup(cmdclass={"build_py": BuildWithPth})
