#pragma once

namespace gyrefs::fs {

// Limits of CpuLoad::stolen_fraction. Above the first, each wake-up of a thread waits for milliseconds, so a
// node passes on the work that it does for other nodes. Up to the second, it can take such work over.
constexpr double kHighStolenFraction = 0.2;
constexpr double kLowStolenFraction = 0.1;

}  // namespace gyrefs::fs
