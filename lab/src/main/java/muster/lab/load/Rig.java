package muster.lab.load;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import muster.lab.history.Observation;
import muster.lab.scenario.World;
import muster.proof.roster.Roster;

/** The cluster that the load runs against, as seen from one machine. */
public interface Rig {
  /** What a hub's processes have used over all its starts, and the memory that it holds now. */
  record Usage(long cpuMicros, long rssBytes, long wireBytesIn) {}

  /** This machine's index. */
  int machine();

  int machines();

  /** How many times slower than real time the clocks run. */
  double slow();

  List<Integer> localUnits();

  List<Integer> localHubs();

  /** Call it once. */
  UnitDevices units(Script script, ObservationSink notebook);

  Path hubFolder(int hub);

  /** Of a dispatcher, or of any unit that is not lean. */
  Path unitFolder(int unit);

  /** One for that unit's reader, which reads every kind. */
  String clusterToken(int unit);

  /** The part of a world that this process has to bring about. */
  World emulated(World world);

  /** Enrols the scenario's hubs and units in the order of their indexes. */
  Roster roster();

  /** {@code perfect}, {@code emulated} or {@code real}. */
  String links();

  /** Asked for each local hub once a second, whether or not it is running. */
  Usage usage(int hub);

  /** When the hub last began to listen. */
  Instant listeningSince(int hub);

  /** How many seconds of CPU each hub can have in a second of the scenario. */
  double coresForEachHub();

  /** Asked once a second. */
  Observation.MachineUse machineUse(long atMillis, long delayedDials) throws IOException;

  /** The totals and levels behind an {@link Observation.Metered}. */
  Map<String, Long> figures(int hub);
}
