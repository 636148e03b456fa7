import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import muster.client.read.HubClient;
import muster.io.folder.NodeFolder;
import muster.proof.check.Checker;
import muster.proof.check.ShortVerdict;
import muster.proof.check.Trust;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.ShortProof;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Op;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;

/**
 * Helps {@code bench/decisions/run}.
 *
 * <p>{@code fill CLUSTERDIR ACTIVE} gives so many of the last units a log, the first of them the
 * longest. {@code check FILE CLUSTER_ID} times the check of a proof by a checker that is new to it.
 */
public class Crowd {
  static final int CHECKS = 200;

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("fill")) {
      fill(Path.of(arguments[1]), Integer.parseInt(arguments[2]));
    } else {
      check(Files.readAllBytes(Path.of(arguments[1])), Hash.fromHex(arguments[2]));
    }
    System.exit(0);
  }

  static void fill(Path cluster, int active) throws Exception {
    HubClient hub = HubClient.open(cluster.resolve("hubs/h0"));
    Roster roster = hub.roster().getFirst().roster();
    List<Run> runs = new ArrayList<>();
    for (int rank = 1; rank <= active; rank++) {
      var unit = roster.units().get(roster.units().size() - rank);
      SigningKey key = NodeFolder.readKey(cluster.resolve("units").resolve(unit.name()));
      List<FieldRecord> records =
          LongStream.range(0, (long) Math.ceil(2_000 / Math.pow(rank, 0.8)))
              .mapToObj(i ->
                  FieldRecord.of("note", unit.name(), Op.LOG, i, "", List.of(), new byte[] {'1'}, new byte[0]))
              .toList();
      Entry end = Entry.of(unit.id(), Peaks.EMPTY.appendAll(FieldRecord.leafHashes(records)));
      Head head = Head.sign(roster.cluster(), key, end, System.currentTimeMillis());
      runs.add(new Run(0, null, records, Seal.of(head)));
      if (runs.size() == 500 || rank == active) {
        if (!hub.ingest(runs).refused().isEmpty()) {
          throw new IllegalStateException("the hub refused records");
        }
        runs.clear();
      }
    }
  }

  static void check(byte[] file, Hash cluster) {
    boolean isShort = ShortProof.startsWith(file);
    List<Long> nanos = new ArrayList<>();
    for (int round = 0; round < (isShort ? CHECKS : 5); round++) {
      long startNanos = System.nanoTime();
      var _ =
          isShort
              ? ShortVerdict.of(ShortProof.fromBytes(file), new Trust(cluster, null))
              : new Checker(cluster).check(file).orThrow();
      nanos.add(System.nanoTime() - startNanos);
    }
    System.out.printf(
        "%,d bytes, checked in ms: first %.1f, median %.1f%n",
        file.length, nanos.getFirst() / 1e6, nanos.stream().sorted().toList().get(nanos.size() / 2) / 1e6);
  }
}
