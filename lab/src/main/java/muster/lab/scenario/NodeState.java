package muster.lab.scenario;

import java.util.List;

/**
 * What the schedule has done to one node.
 *
 * @param starts how often it has been started again; a rise means a power cut and a new start
 * @param startDisk the disk of its latest start
 * @param homes for a unit, the hubs that it can talk to, its current home first
 * @param side its side of the partition, or -1 if it reaches every side
 */
public record NodeState(
    Power power,
    int starts,
    StartDisk startDisk,
    boolean paused,
    boolean silent,
    boolean diskFull,
    Slowdown slowdown,
    long clockOffsetMillis,
    List<Action.Lie> lies,
    List<Integer> homes,
    Link link,
    int side) {

  /** Whether the node has power. */
  public enum Power {
    ON,
    OFF,
    DESTROYED
  }

  /** Killed or destroyed. */
  public boolean down() {
    return power != Power.ON;
  }

  public boolean destroyed() {
    return power == Power.DESTROYED;
  }

  /** Neither down nor paused. */
  public boolean running() {
    return !down() && !paused;
  }

  /** For a hub, whether it runs, is honest, and can write. */
  public boolean works() {
    return running() && !lying() && !diskFull;
  }

  /** For a unit, the hubs that it is told to use. */
  public List<Integer> usableHubs() {
    return silent ? List.of() : homes;
  }

  public boolean lying() {
    return !lies.isEmpty();
  }

  public boolean lying(LieMode mode) {
    return lies.stream().anyMatch(lie -> lie.mode() == mode);
  }

  public NodeState withNetwork(Link otherLink, int otherSide) {
    return new NodeState(
        power,
        starts,
        startDisk,
        paused,
        silent,
        diskFull,
        slowdown,
        clockOffsetMillis,
        lies,
        homes,
        otherLink,
        otherSide);
  }
}
