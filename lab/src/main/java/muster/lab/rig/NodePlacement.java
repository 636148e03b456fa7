package muster.lab.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import muster.io.disk.BadFolderException;
import muster.io.disk.BoundedFile;
import muster.lab.scenario.BadScenarioException;
import muster.lab.scenario.Scenario;

/**
 * Which machine carries which node. Hubs are dealt in turn to the machines that carry hubs, and
 * units to those that carry units.
 */
public record NodePlacement(
    List<String> hosts, List<Integer> hubMachines, List<Integer> unitMachines) {
  public static final NodePlacement ONE_MACHINE =
      new NodePlacement(List.of("127.0.0.1"), List.of(0), List.of(0));

  /** In place of a machine, for a node that a stand-in plays on the first. */
  private static final int STAND_IN = -1;

  private static final Pattern LINE = Pattern.compile("([\\w.:-]{1,253})(?:\\s+(hubs|units))?");

  /**
   * Reads a file with a line for each machine: {@code HOST}, {@code HOST hubs} or {@code HOST
   * units}.
   */
  public static NodePlacement read(Path file) {
    try {
      return parse(
          new String(BoundedFile.read(file, BoundedFile.SMALL_BYTES), UTF_8).lines().toList());
    } catch (BadFolderException e) {
      throw new BadScenarioException(file + " is not a hosts file of 1 MiB at most");
    } catch (IOException e) {
      throw new BadScenarioException("cannot read " + file + "; give a text file of host names");
    } catch (BadScenarioException e) {
      throw new BadScenarioException(file + ": " + e.getMessage());
    }
  }

  /** One machine, on which only this hub and its units are real. */
  public static NodePlacement ofOneHub(Scenario scenario, int real) {
    Function<Integer, Integer> machineOf = hub -> hub == real ? 0 : STAND_IN;
    return new NodePlacement(
        ONE_MACHINE.hosts(),
        IntStream.range(0, scenario.hubs()).boxed().map(machineOf).toList(),
        scenario.firstHomes().stream().map(machineOf).toList());
  }

  public static NodePlacement parse(List<String> lines) {
    List<String> hosts = new ArrayList<>();
    List<Integer> hubMachines = new ArrayList<>();
    List<Integer> unitMachines = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      String text = lines.get(i).strip();
      if (text.isEmpty() || text.startsWith("#")) {
        continue;
      }
      Matcher line = LINE.matcher(text);
      if (!line.matches()) {
        throw new BadScenarioException(
            "line " + (i + 1) + " must be a host name, alone or followed by hubs or units");
      }
      if (!"units".equals(line.group(2))) {
        hubMachines.add(hosts.size());
      }
      if (!"hubs".equals(line.group(2))) {
        unitMachines.add(hosts.size());
      }
      hosts.add(line.group(1));
    }
    if (hubMachines.isEmpty() || unitMachines.isEmpty()) {
      throw new BadScenarioException("at least one machine must carry hubs, and one units");
    }
    return new NodePlacement(hosts, hubMachines, unitMachines);
  }

  public String hostOfHub(int hub) {
    int machine = hubMachines.get(hub % hubMachines.size());
    return hosts.get(machine == STAND_IN ? 0 : machine);
  }

  public List<Integer> hubsOn(int machine, int hubs) {
    return dealt(hubMachines, machine, hubs);
  }

  public List<Integer> unitsOn(int machine, int units) {
    return dealt(unitMachines, machine, units);
  }

  private static List<Integer> dealt(List<Integer> machines, int machine, int nodes) {
    return IntStream.range(0, nodes)
        .filter(node -> machines.get(node % machines.size()) == machine)
        .boxed()
        .toList();
  }
}
