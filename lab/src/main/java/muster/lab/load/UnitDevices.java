package muster.lab.load;

/** All the units of one process, of one make. */
public interface UnitDevices extends AutoCloseable {
  /** Makes them, once. */
  interface Make {
    UnitDevices of(Script script, ObservationSink notebook);
  }

  /** Call it once for each unit. */
  UnitDevice device(int unit);

  /** Whether each unit has platform threads of its own. */
  default boolean haveOwnThreads() {
    return false;
  }

  /** How many dials have had to wait because the process may open no more files. */
  default long delayedDials() {
    return 0;
  }

  /** Call it once the units have stopped. */
  @Override
  default void close() {}
}
