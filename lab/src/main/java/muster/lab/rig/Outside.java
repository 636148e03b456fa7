package muster.lab.rig;

/** What the operator applies to real machines at the scheduled times, so that the lab does not. */
public enum Outside {
  /** The delay, jitter, loss and caps of {@code links} and of {@code link} events. */
  LINKS,
  /** {@code partition} and {@code heal} events. */
  PARTITIONS,
  /** The power cuts of {@code kill} events on hubs. */
  POWER
}
