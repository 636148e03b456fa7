package muster.lab.timed;

import muster.cli.shell.CommandFailure;
import picocli.CommandLine.Option;

/** The flags that say what simulated hubs run on. */
final class HardwareOptions {
  @Option(
      names = "--cpu-factor",
      paramLabel = "X",
      description = "Make each step of a hub take X times as long (default: 1).")
  private double cpuFactor = Hardware.MEASURED.cpuFactor();

  @Option(
      names = "--disk-mb-s",
      paramLabel = "X",
      description = "What a hub's disk writes in a second (default: 200).")
  private double diskMegabytes = Hardware.MEASURED.diskMegabytesPerSecond();

  @Option(
      names = "--sync-ms",
      paramLabel = "X",
      description = "What a hub's disk takes for each sync (default: 1).")
  private double syncMillis = Hardware.MEASURED.syncMillis();

  Hardware hardware() {
    if (!(cpuFactor >= 0
        && cpuFactor <= 1e3
        && diskMegabytes >= 1e-3
        && syncMillis >= 0
        && syncMillis <= 1e5)) {
      throw CommandFailure.badInput(
          "No hub has such hardware.",
          "Give --cpu-factor from 0 to 1000, --disk-mb-s from 0.001, and --sync-ms from 0 to 100000.");
    }
    return new Hardware(cpuFactor, diskMegabytes, syncMillis);
  }
}
