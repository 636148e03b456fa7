package muster.lab.scenario;

import java.util.List;

/** What an event does to the nodes that it names. */
public sealed interface Action {
  /** A power cut. */
  record Kill() implements Action {}

  /** The node and its disk are gone for good. */
  record Destroy() implements Action {}

  /** A power cut if the node runs, then a start from this disk. */
  record Restart(StartDisk disk) implements Action {}

  /** Frozen, with connections left open. */
  record Pause() implements Action {}

  /** The sides cannot reach each other; if one-way, only earlier sides cannot reach later ones. */
  record Partition(List<Nodes> sides, boolean oneWay) implements Action {}

  /** Ends the partition. */
  record Heal() implements Action {}

  /** Changes some fields of the link. */
  record Relink(Link.Change change) implements Action {}

  /** A hub lies. {@code units} are those that {@link LieMode#OMIT} hides. */
  record Lie(LieMode mode, List<Integer> units) implements Action {}

  /** A unit sends and hears nothing. */
  record Silent() implements Action {}

  /** Each unit makes this many more records at once. */
  record Burst(int records) implements Action {}

  /** Units get new homes, dealt in turn from these hubs. */
  record Move(List<Integer> to) implements Action {}

  /** The wall clock is off. */
  record Clock(long offsetMillis) implements Action {}

  /** Writes that need more space fail. */
  record DiskFull() implements Action {}

  /** A hub is short of CPU, or its disk is slow to sync. */
  record Slow(Slowdown by) implements Action {}
}
