"""Stores, prints and plots the samples of the suite."""

import csv
import math
import statistics
from collections import defaultdict
from pathlib import Path

from commands import Metrics

PLOT_COLUMN_COUNT = 3


def is_rate(metric: str) -> bool:
    """Returns whether a higher value is better."""
    return metric.endswith("per_second") and "revokes" not in metric


def format_value(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


class Results:
    """One sample for each run, by metric and system. A CSV row is: metric, system, samples."""

    def __init__(self) -> None:
        self.samples: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))

    def add_metrics(self, system: str, case: str, metrics: Metrics) -> None:
        for name, value in metrics.items():
            self.samples[f"{case}.{name}"][system].append(value)

    def load_csv(self, path: Path) -> None:
        for metric, system, *values in csv.reader(path.read_text().splitlines()):
            self.samples[metric][system] += map(float, values)

    def store_csv(self, path: Path) -> None:
        with path.open("w") as file:
            csv.writer(file, lineterminator="\n").writerows(
                [metric, system, *map(format_value, values)]
                for metric, systems in self.samples.items() for system, values in systems.items())

    def format_summary(self) -> str:
        """Returns one line for each metric, with each system's median and, in parentheses, its worst run."""
        return "\n".join(
            f"{metric}: " + ", ".join(
                f"{system} {format_value(statistics.median(values))} "
                f"({format_value(min(values) if is_rate(metric) else max(values))})"
                for system, values in systems.items())
            for metric, systems in self.samples.items())

    def store_plot(self, path: Path) -> None:
        """Draws each rate that several systems have: a bar for the median and a dot for each run."""
        from matplotlib.figure import Figure  # type: ignore[import]

        metrics = [metric for metric, systems in self.samples.items() if is_rate(metric)]
        metrics = [metric for metric in metrics if len(self.samples[metric]) > 1] or metrics
        row_count = max(1, math.ceil(len(metrics) / PLOT_COLUMN_COUNT))
        figure = Figure(figsize=(13, 1.9 * row_count), layout="constrained")
        for index, metric in enumerate(metrics):
            axes = figure.add_subplot(row_count, PLOT_COLUMN_COUNT, index + 1)
            for system, values in self.samples[metric].items():
                axes.barh(system, statistics.median(values), color="C0" if system == "gyrefs" else "silver")
                axes.plot(values, [system] * len(values), ".", color="black")
            axes.set_title(metric, fontsize=10)
            axes.invert_yaxis()
        figure.savefig(path, dpi=80)
