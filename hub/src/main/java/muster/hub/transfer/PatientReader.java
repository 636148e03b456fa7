package muster.hub.transfer;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import muster.proof.log.Run;
import muster.protocol.repair.Donor;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;

/** Reads a branch in order. A read that meets rot has the hub mend it, and this waits for that. */
final class PatientReader {
  /** Less than the silence after which a client gives up. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private static final Duration PAUSE = Duration.ofMillis(20);

  private final Branch branch;
  private final int runBytes;
  private long searchedTo;

  PatientReader(Branch branch, int runBytes) {
    this.branch = branch;
    this.runBytes = runBytes;
  }

  /** Throws {@link DamagedException} if no good copy of the first record comes in time. */
  Run runAt(long from) {
    long startNanos = System.nanoTime();
    searchedTo = Math.max(searchedTo, from);
    while (true) {
      try {
        return Donor.run(branch, from, branch.size(), runBytes);
      } catch (DamagedException rot) {
        if (!mayWait(startNanos)) {
          throw rot;
        }
        searchOn();
      }
    }
  }

  /** Whether a wait for good copies that began then may go on. */
  static boolean mayWait(long startNanos) {
    return System.nanoTime() - startNanos <= PATIENCE.toNanos()
        && !Thread.currentThread().isInterrupted();
  }

  static void pause() {
    LockSupport.parkNanos(PAUSE.toNanos());
  }

  /** Spends the wait on finding later rot, so that the hub fetches many copies at once. */
  private void searchOn() {
    if (searchedTo == branch.size()) {
      pause();
      return;
    }
    try {
      searchedTo += branch.read(searchedTo, branch.size(), runBytes).size();
    } catch (DamagedException _) {
      searchedTo++;
    }
  }
}
