package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.cli.cluster.FreePorts;
import muster.cli.read.RunningCluster.Ran;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.hub.net.LinkHooks;
import muster.io.disk.Disk;
import muster.protocol.view.HubView;

/** A cluster made by the administrator's commands, whose hubs run in this process. */
final class AdministeredCluster implements AutoCloseable {
  static final int MAX_HUBS = 6;

  Path authority;
  final Path trust;
  final Path change;
  private final Path root;
  private final int basePort;
  private final Map<String, Hub> running = new HashMap<>();

  /** Enrols hubs h0 to h2, any two of which save and prove, and units u0 and u1. None runs yet. */
  AdministeredCluster(Path root) throws IOException {
    this.root = root;
    authority = root.resolve("authority");
    trust = authority.resolve("trust.json");
    change = root.resolve("change");
    basePort = FreePorts.consecutive(MAX_HUBS);
    List<String> names = List.of("h0", "h1", "h2", "u0", "u1");
    muster("roster", "create", authority, csv(names), "--crashes", 1, "--liars", 0, "-o", change)
        .exitedWith(0);
    for (String name : names) {
      muster("join", dir(name), "--trust", trust, "--roster", change).exitedWith(0);
    }
  }

  Path dir(String name) {
    return root.resolve(name);
  }

  Path firstSegment(String hub) {
    return dir(hub).resolve("data/0000000000000000.seg");
  }

  String address(int hub) {
    return "127.0.0.1:" + (basePort + hub);
  }

  /** Makes a node's key, and gives its request. */
  Path keygen(String name) {
    Path request = root.resolve(name + ".request");
    muster("keygen", dir(name), "-o", request).exitedWith(0);
    return request;
  }

  /** Makes keys for these nodes, and a CSV file that lists them. */
  Path csv(List<String> names) throws IOException {
    List<String> rows = new ArrayList<>(List.of("role,name,request,address"));
    for (String name : names) {
      String rest = name + "," + keygen(name).getFileName() + ",";
      rows.add(
          name.startsWith("h")
              ? "hub," + rest + address(Integer.parseInt(name.substring(1)))
              : "unit," + rest);
    }
    return Files.write(root.resolve("nodes.csv"), rows);
  }

  AdministeredCluster start(String... names) throws IOException {
    for (String name : names) {
      running.put(name, Hub.start(HubFolder.open(dir(name))));
    }
    return this;
  }

  void startWithLinks(String name, LinkHooks links) throws IOException {
    HubFolder folder = HubFolder.open(dir(name));
    running.put(
        name, Hub.start(folder, HubOptions.DEFAULT, HubParts.real(folder).withLinks(links)));
  }

  void startRestored(String name) throws IOException {
    HubFolder folder = HubFolder.open(dir(name));
    HubOptions restored = new HubOptions(true, null, HubOptions.DEFAULT.api());
    running.put(name, Hub.start(folder, restored, HubParts.real(folder)));
  }

  /** Starts a hub on a disk of which one method does something else. */
  void startOnDiskWhose(String method, Callable<?> instead, String name, HubOptions options)
      throws IOException {
    HubFolder folder = HubFolder.open(dir(name));
    HubParts real = HubParts.real(folder);
    Disk disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, called, arguments) ->
                    called.getName().equals(method)
                        ? instead.call()
                        : called.invoke(real.disk(), arguments));
    running.put(name, Hub.start(folder, options, real.withDisk(disk)));
  }

  Hub hub(String name) {
    return running.get(name);
  }

  HubView view(String name) {
    return running.get(name).view();
  }

  int runningHubs() {
    return running.size();
  }

  String onlyHub() {
    return running.keySet().iterator().next();
  }

  void stop(String... names) {
    Arrays.stream(names).forEach(name -> running.remove(name).close());
  }

  /** Runs a {@code roster} subcommand on the authority's folder, writing to {@link #change}. */
  Ran sign(String subcommand, Object... arguments) {
    return muster(
        Stream.concat(
                Stream.of("roster", subcommand, authority, "-o", change), Stream.of(arguments))
            .toArray());
  }

  Ran submit(String hub) {
    return muster("roster", "submit", dir(hub), change, "--wait", "60s", "--json");
  }

  Ran join(String name, int via) {
    return muster("join", dir(name), "--trust", trust, "--via", address(via), "--json");
  }

  /** Appends additions to one total. */
  Ran add(String unit, String wait, int... amounts) throws IOException {
    return append(
        unit,
        wait,
        IntStream.of(amounts)
            .mapToObj("{'kind':'supply','key':'water','op':'add','value':%d}"::formatted)
            .toArray(String[]::new));
  }

  /** Appends JSON Lines, in which ' stands for ". */
  Ran append(String unit, String wait, String... lines) throws IOException {
    Path file =
        Files.writeString(root.resolve("input"), String.join("\n", lines).replace('\'', '"'));
    return muster("append", dir(unit), file, "--wait", wait);
  }

  /** The total, in a read that is complete as of now. */
  int total(String hub) {
    return muster("query", dir(hub), "--kind", "supply", "--fresh", "60s", "--json")
        .exitedWith(0)
        .json()
        .at("/results/0/value")
        .intValue();
  }

  Path copy(String name, String copyName) throws IOException {
    try (Stream<Path> paths = Files.walk(dir(name))) {
      for (Path path : paths.toList()) {
        Files.copy(path, dir(copyName).resolve(dir(name).relativize(path)));
      }
    }
    return dir(copyName);
  }

  @Override
  public void close() {
    running.values().forEach(Hub::close);
  }
}
