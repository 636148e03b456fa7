package muster.lab.load;

import muster.cli.cluster.ClusterFolder;

/** Units as an app opens them, each with its own folder, threads and sockets. */
public record WholeUnits(ClusterFolder cluster, Script script, ObservationSink notebook)
    implements UnitDevices {
  @Override
  public boolean haveOwnThreads() {
    return true;
  }

  @Override
  public UnitDevice device(int unit) {
    return new UnitData(unit, cluster.unit(unit), this);
  }
}
