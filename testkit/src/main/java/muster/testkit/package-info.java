/**
 * Disks that fail on purpose, and what the tests of several modules share.
 *
 * <p>{@link muster.testkit.PowerCutDisk} gives real processes real power cuts, and {@link
 * muster.testkit.MemoryDisk} gives tests and the simulator every fault from a seed.
 */
@NullMarked
package muster.testkit;

import org.jspecify.annotations.NullMarked;
