"""The runs that branches and replays start from."""

import abc

from orbitwarp._program import PathLike, format_options


class Parent(abc.ABC):
    """A ``Run`` or a ``Submission``."""

    @abc.abstractmethod
    def _locate_run(self) -> tuple[PathLike, PathLike | None]:
        """Returns the directory or the id of the run, and its cluster file if that is known."""


def locate_parent(
    parent: Parent | PathLike, cluster: PathLike | None
) -> tuple[PathLike, PathLike | None]:
    """Returns the directory or the id of ``parent``, and ``cluster`` or else its own cluster."""
    if not isinstance(parent, Parent):
        return parent, cluster
    name, own_cluster = parent._locate_run()
    return name, cluster or own_cluster


def format_source(
    source: Parent | PathLike, at_s: float | None, cluster: PathLike | None
) -> list[PathLike]:
    """Returns the arguments that name a scenario or the parent of a branch, and the cluster."""
    name, cluster = locate_parent(source, cluster)
    options = format_options(at_s=at_s, cluster=cluster)
    if isinstance(source, Parent):
        return [*format_options(**{"from": name}), *options]
    return [name, *options]
