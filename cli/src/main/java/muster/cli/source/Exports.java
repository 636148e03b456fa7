package muster.cli.source;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.api.Words;
import muster.api.secret.HiddenFile;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.client.read.ApiException;
import muster.client.read.ListedIn;
import muster.client.read.Names;
import muster.client.read.ProtectedJson;
import muster.client.read.Question;
import muster.hub.index.write.RecordCensus;
import muster.hub.read.EncryptedCopies;
import muster.hub.read.ExportReads;
import muster.hub.read.KeyReader;
import muster.io.disk.TemporaryScratch;
import muster.io.transfer.ExportChain;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.merge.Keys;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** The exports that a command was given in place of a hub. */
public final class Exports {
  public static final String OR_EXPORTS =
      "Or an export, the exports of a chain, or a folder of them.";

  /** In place of the name of the hub that answered. */
  private static final String NAME = "(export)";

  public interface Use<T> {
    T with(ExportReads reads) throws IOException;
  }

  private final List<Path> files;
  private final Output output;
  private long checkedRecords;

  private Exports(List<Path> files, Output output) {
    this.files = files;
    this.output = output;
  }

  /** Null if that is one path, which is neither an export nor a folder of them. */
  public static @Nullable Exports among(List<Path> named, Output output) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : named) {
      // A shell's * also names the folder beside each export.
      if (Files.isDirectory(path)
          && named.stream().anyMatch(file -> path.toString().equals(file + ".attachments"))) {
        continue;
      }
      ExportListing listing = ExportListing.of(path);
      List<Path> found = listing.exports();
      if (found.isEmpty() && named.size() > 1) {
        throw CommandFailure.badInput(
            path + (Files.exists(path) ? " is no export." : " does not exist."),
            "Only exports can be named together.");
      }
      files.addAll(found);
      if (!found.isEmpty()) {
        listing.notes().forEach(output::progress);
      }
    }
    List<Path> changes = ExportListing.changesAmongExports(files);
    if (!changes.isEmpty()) {
      throw CommandFailure.badInput(
          changes.getFirst() + " is a change of the roster, which the hubs may never have taken.",
          "Only exports can be named together.");
    }
    return files.isEmpty() ? null : new Exports(files, output);
  }

  public List<Path> files() {
    return files;
  }

  /** Throws {@link MalformedException}, which names the file, if one is damaged or forged. */
  public ExportChain check(@Nullable Hash cluster) throws IOException {
    return check(cluster, null);
  }

  private ExportChain check(@Nullable Hash cluster, @Nullable RecordCensus census)
      throws IOException {
    ExportChain.Listener listener =
        new ExportChain.Listener() {
          @Override
          public void checked(int records) {
            checkedRecords += records;
            output.progressEvery(
                5, () -> "Checked " + Words.count(checkedRecords, "record") + " so far.");
          }

          @Override
          public void joined(long unit, long start, List<FieldRecord> records) {
            if (census != null) {
              census.add(unit, start, records);
            }
          }
        };
    try {
      return ExportChain.open(files, cluster, TemporaryScratch.inTemporaryFolder(), listener);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** What the chain should have and does not, each as a phrase. */
  public static List<String> gapsIn(ExportChain chain) {
    Names names = new Names(chain.roster());
    List<String> gaps = new ArrayList<>();
    if (!chain.logsWithGaps().isEmpty()) {
      gaps.add(
          "records of %s, which need an export that is not here"
              .formatted(Words.some(names.units(chain.logsWithGaps()))));
    }
    if (!chain.unlistedUnits().isEmpty()) {
      gaps.add(
          "any records of %s, which no file lists"
              .formatted(Words.some(names.units(chain.unlistedUnits()))));
    }
    return gaps;
  }

  /** For reads that ask for nothing but the list of kinds. */
  public <T> T readKinds(Use<T> use) throws IOException {
    return read(null, null, new RecordCensus(null, TemporaryScratch.inTemporaryFolder()), use);
  }

  /**
   * Reads at that frontier, or with none at all that the files hold.
   *
   * @param subject what will be asked about; null for anything
   */
  public <T> T readAbout(
      Question.@Nullable Subject subject, @Nullable Hash cluster, @Nullable Frontier at, Use<T> use)
      throws IOException {
    Keys keys = subject == null ? null : ExportReads.keysFor(subject);
    return read(
        cluster,
        at,
        keys == null ? null : new RecordCensus(keys, TemporaryScratch.inTemporaryFolder()),
        use);
  }

  private <T> T read(
      @Nullable Hash cluster, @Nullable Frontier at, @Nullable RecordCensus census, Use<T> use)
      throws IOException {
    try (ExportChain chain = checkOrFail(cluster, census);
        ExportReads reads = at == null ? readsOfAll(chain, census) : readsAt(at, chain, census)) {
      reads.awaitIndex(left -> output.progress(Words.count(left, "record") + " left to index."));
      T result = use.with(reads);
      output.progress(
          "Read from %s of cluster %s%s. An export does not show that nothing else had been saved."
              .formatted(
                  Words.count(files.size(), "export"),
                  chain.roster().cluster().hex(),
                  cluster == null ? ", by the files' own word" : ""));
      return result;
    } catch (ApiException e) {
      throw Hubs.unlessBadInput(e);
    }
  }

  /**
   * The hashes of the ciphertexts that were sent in place of a plain file. It reads all records.
   */
  public List<Hash> encryptedCopiesOf(Hash plain) throws IOException {
    if (!mayProtectAnyKind(null)) {
      return List.of();
    }
    try (ExportChain chain = checkOrFail(null)) {
      return EncryptedCopies.of(plain, chain.holdings(chain.roster())).stream()
          .map(copy -> copy.file().hash())
          .toList();
    }
  }

  /**
   * What an attachment beside that export hides, or null if it is plain. Where a kind is protected,
   * this reads all records.
   */
  public @Nullable HiddenFile hiddenIn(
      Path export, Hash file, long size, @Nullable ListedIn listed, @Nullable SigningKey reader)
      throws IOException {
    if (!mayProtectAnyKind(export)) {
      return null;
    }
    try (ExportChain chain = checkOrFail(null)) {
      Holdings held = chain.holdings(chain.roster());
      KeyReader keys = KeyReader.ofExport(held);
      if (listed != null && keys.listedBy(listed.record(), file) != null) {
        JsonNode named = keys.hiding(file, listed.record());
        return named == null
            ? null
            : ProtectedJson.fileIn(named, file, listed, keys.opener(reader));
      }
      if (ListedIn.mayShareItsHash(size)) {
        throw ListedIn.isNeeded();
      }
      JsonNode record =
          chain.roster().units().stream()
              .flatMap(unit -> held.branches(unit.id()).stream())
              .map(branch -> keys.naming(file, branch, 0, branch.size()))
              .filter(Objects::nonNull)
              .findFirst()
              .orElseThrow(() ->
                  CommandFailure.failed(
                      "That attachment may be encrypted, and its record is not here.",
                      "Name every export of the chain."));
      return ProtectedJson.isProtected(record)
          ? ProtectedJson.fileIn(record, file, null, keys.opener(reader))
          : null;
    }
  }

  /**
   * The other files may be older than a protection, so only the roster of its own rules one out.
   */
  private boolean mayProtectAnyKind(@Nullable Path own) throws IOException {
    for (Path export : files) {
      try (TransferReader in = new TransferReader(Files.newInputStream(export))) {
        if (SignedRoster.readFrom(in).stream()
            .anyMatch(branch -> !branch.roster().protections().isEmpty())) {
          return true;
        }
      } catch (MalformedException _) {
        if (export.equals(own)) {
          return true;
        }
      }
    }
    return false;
  }

  public ExportChain checkOrFail(@Nullable Hash cluster) throws IOException {
    return checkOrFail(cluster, null);
  }

  private ExportChain checkOrFail(@Nullable Hash cluster, @Nullable RecordCensus census)
      throws IOException {
    try {
      return check(cluster, census);
    } catch (MalformedException e) {
      throw CommandFailure.failed(
          "Cannot use " + e.getMessage() + ".", "Use another copy of that file.");
    }
  }

  private static ExportReads readsOfAll(ExportChain chain, @Nullable RecordCensus census)
      throws IOException {
    Holdings held = chain.holdings(chain.roster());
    List<String> reasons = new ArrayList<>();
    gapsIn(chain).forEach(gap -> reasons.add("The answer leaves out " + gap + "."));
    if (held.rosterForked()) {
      reasons.add("The roster is forked, and the authority had not chosen a branch.");
    }
    return new ExportReads(held, held.frontier(), NAME, reasons, census);
  }

  private static ExportReads readsAt(Frontier at, ExportChain chain, @Nullable RecordCensus census)
      throws IOException {
    String lack = lackOf(at, chain);
    if (lack != null) {
      throw noAnswer(lack);
    }
    return new ExportReads(chain.holdings(chain.rosterAt(at)), at, NAME, List.of(), census);
  }

  /** Null if the chain holds all of a proof's frontier. */
  public static @Nullable String lackOf(Frontier proved, ExportChain chain) {
    List<Long> logs = chain.logsLacking(proved.entries());
    return logs.isEmpty()
        ? null
        : "the proof has records of %s that the export lacks"
            .formatted(Words.some(new Names(chain.roster()).units(logs)));
  }

  static CommandFailure noAnswer(String lack) {
    return new CommandFailure(
        Exit.NOT_YET,
        "No answer, since " + lack + ".",
        "Name every export of the chain, up to one made after the proof.");
  }
}
