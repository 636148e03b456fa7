package muster.lab.rig;

/**
 * How a machine plays its part of a scenario.
 *
 * @param slow how many real seconds each second of the scenario takes
 * @param lean whether its units are {@linkplain muster.lab.lean lean}
 * @param loadCores how many cores the units and readers have to themselves, while the hubs share
 *     the rest; with 0, each hub has its {@code hub_cores} if there are enough
 */
public record Staging(double slow, boolean lean, int loadCores) {}
