#!/usr/bin/python3
"""Prints the annual probability of data loss for each kind of stored state. See docs/durability.md."""

import argparse
import math
from dataclasses import dataclass, fields

SECONDS_PER_YEAR = 365.25 * 24 * 3600
REPLICA_COUNT = 5
# The data and parity shards of the stripes that the default settings give.
STRIPES = [(16, 3), (8, 3), (4, 3), (12, 4), (8, 4), (4, 2)]


@dataclass(frozen=True)
class Assumptions:
    disk_bytes: float = 15e12
    annual_failure_rate: float = 0.02
    errors_per_bit_read: float = 1e-15
    # What each disk reads or writes for a repair.
    repair_bytes_per_second: float = 50e6
    # From a failure to the start of its repair.
    delay_seconds: float = 120
    metadata_bytes_per_disk: float = 16e9

    @property
    def failures_per_second(self) -> float:
        return self.annual_failure_rate / SECONDS_PER_YEAR


def compute_stripe_loss_rate(model: Assumptions, disk_count: int, data_count: int,
                             parity_count: int) -> float:
    """Returns the expected losses per year, if stripes of `data_count` + `parity_count` fill all disks."""
    seconds_per_byte = (data_count + 1) / (disk_count * model.repair_bytes_per_second)
    # The probability that a further failure leads to a loss, as a polynomial in the bytes per shard of the
    # rows that have lost `lost_count` shards.
    coefficients = [1.0]
    for lost_count in range(parity_count, 0, -1):
        failure_rate = (disk_count - lost_count) * model.failures_per_second
        affected_fraction = (data_count + parity_count - lost_count) / (disk_count - lost_count)
        # The failure comes at a uniformly distributed point of the repair.
        means = [value * affected_fraction**power / (power + 1) for power, value in enumerate(coefficients)]
        coefficients = [failure_rate * (model.delay_seconds * same + lost_count * seconds_per_byte * lower)
                        for same, lower in zip([*means, 0], [0, *means])]
        if lost_count == parity_count:
            coefficients[1] += 8 * model.errors_per_bit_read * data_count
    loss_per_failure = sum(value * model.disk_bytes**power for power, value in enumerate(coefficients))
    return disk_count * model.annual_failure_rate * loss_per_failure


def compute_metadata_loss_rate(model: Assumptions, disk_count: int) -> float:
    """Returns how often per year a placement group loses three of its five replicas."""
    repair_seconds = model.delay_seconds + model.metadata_bytes_per_disk / model.repair_bytes_per_second
    failure_probability = model.failures_per_second * repair_seconds
    error_probability = 8 * model.errors_per_bit_read * model.metadata_bytes_per_disk / REPLICA_COUNT
    first_failure_rate = disk_count * REPLICA_COUNT * model.annual_failure_rate
    return first_failure_rate * math.perm(REPLICA_COUNT - 1, 2) * (
        failure_probability * (failure_probability + error_probability) + error_probability**2 / 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk-counts", type=int, nargs="+", default=[40, 700], help="default: %(default)s")
    for field in fields(Assumptions):
        parser.add_argument("--" + field.name.replace("_", "-"), type=float, default=field.default,
                            help="default: %(default)g")
    arguments = vars(parser.parse_args())
    disk_counts = arguments.pop("disk_counts")
    model = Assumptions(**arguments)
    if min(arguments.values()) < 0 or model.repair_bytes_per_second == 0 or min(disk_counts) <= REPLICA_COUNT:
        parser.error(f"no value may be negative, the repair rate must be positive, and each disk count above "
                     f"{REPLICA_COUNT}")
    for disk_count in disk_counts:
        rates = {f"{data} + {parity}": compute_stripe_loss_rate(model, disk_count, data, parity)
                 for data, parity in STRIPES if data + parity < disk_count}
        rates["metadata"] = compute_metadata_loss_rate(model, disk_count)
        for name, rate in rates.items():
            print(f"{disk_count:4} disks  {name:>8}  {-math.expm1(-rate):.1e}")


if __name__ == "__main__":
    main()
