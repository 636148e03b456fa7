package muster.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.cli.Commands;
import muster.cli.Main;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.client.input.RecordJson;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.hub.api.ApiListener;
import muster.hub.net.LinkHooks;
import muster.hub.net.Remote;
import muster.hub.read.Reads;
import muster.io.folder.ClusterPlan;
import muster.io.os.RunningClock;
import muster.proof.claim.Receipt;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.SampleMessage;
import org.jspecify.annotations.Nullable;

/** Three real hubs in this process, any two of which save and prove, and the command line. */
public final class RunningCluster implements AutoCloseable {
  public static final Duration PATIENCE = Duration.ofSeconds(60);

  /** The one origin whose pages the hubs let in. */
  public static final String ORIGIN = "https://desk.example.org";

  public record Ran(int exitCode, String out, String err) {
    public JsonNode json() {
      try {
        return ApiJson.MAPPER.readTree(out);
      } catch (IOException e) {
        throw new UncheckedIOException(out + err, e);
      }
    }

    public Ran exitedWith(int expected) {
      assertThat(exitCode).as("%s%s", out, err).isEqualTo(expected);
      return this;
    }
  }

  public final ClusterFolder folder;
  private final Hub[] hubs = new Hub[3];
  private volatile int isolated = -1;
  private volatile int spoiler = -1;
  private volatile int thin = -1;

  public RunningCluster(Path path) throws IOException {
    this(path, 4);
  }

  public RunningCluster(Path path, int units) throws IOException {
    this(path, units, List.of());
  }

  public RunningCluster(Path path, int units, List<String> sealedKinds) throws IOException {
    var addresses = ClusterPlan.loopback(hubs.length, FreePorts.consecutive(hubs.length));
    folder =
        ClusterFolder.createSealing(
            path.resolve("c"), ClusterPlan.of(addresses, units, 1, 0), sealedKinds);
    for (int i = 0; i < hubs.length; i++) {
      start(i, UnaryOperator.identity());
    }
  }

  public static Ran muster(Object... arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    String[] words = patient(Arrays.stream(arguments).map(Object::toString).toList());
    int exitCode = Main.run(Commands.product(), new PrintWriter(out), new PrintWriter(err), words);
    return new Ran(exitCode, out.toString(), err.toString());
  }

  /** Runs an import, and again with {@code --accept} if it lists changes. */
  public static Ran accepting(Object... arguments) {
    Ran first = muster(arguments);
    int option = first.err().lastIndexOf("--accept ");
    String code =
        option < 0 ? "" : first.err().substring(option).replaceAll("(?s)--accept (\\w+).*", "$1");
    return first.exitCode() != 2 || code.isEmpty()
        ? first
        : muster(Stream.concat(Stream.of(arguments), Stream.of("--accept=" + code)).toArray());
  }

  /** A command that writes what it has read would give a busy hub only five seconds. */
  private static String[] patient(List<String> words) {
    List<String> names = words.stream().map(word -> word.replaceFirst("=.*", "")).toList();
    boolean hurried =
        names.contains("--hub")
            && !names.contains("--fresh")
            && Set.of("count", "decide", "resolve").contains(words.getFirst());
    return Stream.concat(words.stream(), hurried ? Stream.of("--fresh=60s") : Stream.empty())
        .toArray(String[]::new);
  }

  /**
   * For a command that uses up its {@code --wait}. That grows, since no short one is sure to do.
   */
  public static <T> T withLongerWaits(Function<String, T> command, Predicate<T> wanted)
      throws Exception {
    AtomicInteger seconds = new AtomicInteger();
    return eventually(() -> command.apply("--wait=" + seconds.incrementAndGet() + "s"), wanted);
  }

  public static <T> T eventually(Callable<T> look, Predicate<T> wanted) throws Exception {
    long deadlineNanos = RunningClock.PROCESS.nanos() + PATIENCE.toNanos();
    T seen = look.call();
    while (!wanted.test(seen)) {
      assertThat(RunningClock.PROCESS.nanos() - deadlineNanos).as("still %s", seen).isNegative();
      Thread.sleep(20);
      seen = look.call();
    }
    return seen;
  }

  /**
   * Queues a line while a unit has no hub to learn its ids from, and saves that. An append moves
   * the unit up to the end of its log first, since a flush would teach it those ids.
   */
  public void saveAfterBeingAway(int unit, String line) throws IOException {
    save(unit, "{'kind':'note','key':'back','op':'log','value':1}");
    try (Unit away = Unit.open(folder.unit(unit), UnitOptions.defaults().withHubs(List.of()))) {
      away.append(RecordJson.parse(line.replace('\'', '"')));
    }
    muster("flush", folder.unit(unit), "--wait=60s").exitedWith(0);
  }

  public void start(int index, UnaryOperator<Reads> wrap) throws IOException {
    HubFolder hub = HubFolder.open(folder.hub(index));
    hubs[index] =
        Hub.start(
            hub,
            new HubOptions(false, null, ApiListener.loopback(0).withOrigins(List.of(ORIGIN))),
            HubParts.real(hub).withReads(wrap).withLinks(linksOf(index)));
  }

  /** No message passes between that hub and the others. Its units and readers still reach it. */
  public void cutOff(int index, boolean cut) {
    isolated = cut ? index : -1;
  }

  /** From now on, that hub's receipts for others have bad signatures. */
  public void spoilReceiptsOf(int index) {
    spoiler = index;
  }

  /** From now on, that hub gives the others no records. Its inventories still pass. */
  public void holdBackRecordsOf(int index) {
    thin = index;
  }

  private LinkHooks linksOf(int index) {
    return new LinkHooks() {
      @Override
      public @Nullable Message outgoing(Remote to, Message message) {
        if (spoiler == index
            && message
                instanceof PeerMessage.BundleReceipt(long counter, Hash manifest, Receipt real)) {
          Signature bad = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]).sign(new byte[0]);
          return new PeerMessage.BundleReceipt(
              counter, manifest, new Receipt(real.hub(), real.standing(), real.except(), bad));
        }
        if (thin == index
            && (message instanceof PeerMessage.Bundle
                || message instanceof PeerMessage.Pulled
                || message instanceof SampleMessage.Reply)) {
          return null;
        }
        return to instanceof Remote.Hub(int other) && (isolated == index || isolated == other)
            ? null
            : message;
      }
    };
  }

  public Hub hub(int index) {
    return hubs[index];
  }

  public HubClient client(int index) throws IOException {
    return HubClient.open(folder.hub(index));
  }

  /** Appends JSON Lines, in which ' stands for ", and waits until they are saved. */
  public void save(int unit, String... lines) throws IOException {
    Path file = folder.path().resolveSibling("input.jsonl");
    Files.writeString(file, String.join("\n", lines).replace('\'', '"'));
    muster("append", folder.unit(unit), file, "--wait", "60s").exitedWith(0);
  }

  /** The same, as a unit of 0.3 wrote them: an id such as {@code take:1} has its old meaning. */
  public void saveInVersion1(int unit, String... lines) throws IOException {
    try (Unit writer = Unit.open(folder.unit(unit))) {
      Stream<FieldRecord> records =
          Stream.of(lines).flatMap(String::lines).map(RunningCluster::inVersion1);
      writer.append(null, records.iterator(), null);
      assertThat(writer.flush(PATIENCE).unsaved()).isZero();
    }
  }

  /** The id is put in afterwards, since an app may not give that of a decision. */
  private static FieldRecord inVersion1(String line) {
    FieldRecord parsed = RecordJson.parse(line.replace("'take:", "'Take:").replace('\'', '"'));
    return FieldRecord.of(
        parsed.kind(),
        parsed.key(),
        parsed.op(),
        parsed.timeMillis(),
        parsed.requestId().replace("Take:", "take:"),
        parsed.supersedes(),
        parsed.value(),
        parsed.blob());
  }

  /** Waits until ordinary reads at this hub hold all that has been saved. */
  public void awaitCurrent(int index) throws IOException {
    // A fresh query waits for the index too, which a proof alone does not.
    ReadOptions fresh = ReadOptions.RECENT.withFresh(PATIENCE);
    assertThat(client(index).query(Question.ofKey("none", "none"), fresh).complete()).isTrue();
  }

  @Override
  public void close() {
    Arrays.stream(hubs).forEach(Hub::close);
  }
}
