package muster.hub.read;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import muster.api.Words;
import muster.api.secret.KeyState;
import muster.api.secret.RecordOpener;
import muster.api.secret.WantedKey;
import muster.client.read.ProtectedJson;
import muster.client.read.Question;
import muster.client.read.Reading;
import muster.client.read.RowTotals;
import muster.hub.index.IndexBehindException;
import muster.hub.index.QueryIndex;
import muster.hub.index.kv.EncryptedHome;
import muster.hub.index.kv.MemoryHome;
import muster.hub.index.kv.RocksHome;
import muster.hub.index.write.OmittedRecords;
import muster.hub.index.write.RecordCensus;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Frontier;
import muster.proof.merge.Keys;
import muster.proof.roster.Roster;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;

/**
 * Answers from exports as a hub would at the same frontier, from an index that lasts until this is
 * closed. Nobody signs these answers, and none is current.
 */
public final class ExportReads implements AutoCloseable {
  /** Up to here the index is in the heap, so it needs no native code. */
  private static final long MAX_HEAP_RECORDS = 100_000;

  private static final Duration PROGRESS_EVERY = Duration.ofSeconds(5);
  private static final int MAX_IDLE_WAITS = 12;
  private static final int MIN_OMITTED_RECORDS = 8;

  private record Point(Frontier frontier, Roster roster) implements ReadPoint {}

  private final Point point;
  private final Holdings held;
  private final @Nullable RecordCensus census;
  private final String name;
  private final List<String> gaps;
  private final @Nullable RocksHome temporary;
  private final Thread cleanUp = new Thread(this::deleteIndex);
  private final QueryIndex index;
  private final Answerer answerer;
  private RecordOpener opener;

  /**
   * Starts to index the holdings.
   *
   * @param frontier one that they hold, whose roster is theirs
   * @param name stands in answers for that of a hub
   * @param gaps why the files may lack records that they were meant to have
   * @param census of all their records, for the keys of every question; null to index them all
   */
  public ExportReads(
      Holdings held,
      Frontier frontier,
      String name,
      List<String> gaps,
      @Nullable RecordCensus census)
      throws IOException {
    this.point = new Point(frontier, held.roster());
    this.name = name;
    this.held = held;
    this.gaps = gaps;
    this.opener = KeyReader.ofExport(held).opener(null);
    this.census = census;
    OmittedRecords omitted =
        census == null ? OmittedRecords.NONE : census.omitted(held, MIN_OMITTED_RECORDS);
    if (held.records() - omitted.count() > MAX_HEAP_RECORDS) {
      loadRocksDb();
      temporary = new RocksHome(Files.createTempDirectory("muster-index-"));
    } else {
      temporary = null;
    }
    index =
        QueryIndex.startBriefly(
            temporary == null ? new MemoryHome() : new EncryptedHome(temporary), omitted);
    answerer = new Answerer(index);
    Runtime.getRuntime().addShutdownHook(cleanUp);
    index.follow(held);
  }

  /** Call it before any question. {@code progress} is told how many records are left. */
  public void awaitIndex(LongConsumer progress) throws IOException {
    long before = -1;
    for (int idle = 0; !index.reaches(point.frontier(), point.roster(), PROGRESS_EVERY); ) {
      long left = index.backlogRecords();
      idle = left == before ? idle + 1 : 0;
      if (idle == MAX_IDLE_WAITS) {
        throw new IOException(
            "Indexing has stopped. Check that TMPDIR has room, and that the export can still be read.");
      }
      before = left;
      progress.accept(left);
    }
  }

  /** The keys that an index must serve for that subject, or null if it needs every record. */
  public static @Nullable Keys keysFor(Question.Subject subject) {
    return switch (subject) {
      case Question.Keyed one when one.exact() -> Keys.one(one.kind(), one.text());
      case Question.Keyed some -> Keys.all(some.kind());
      case Question.Selected some -> Keys.all(some.keyed().kind());
      case Question.ContestedKeys some -> Keys.all(some.kind());
      case Question.OneCandidate one -> Keys.one(one.kind(), one.key());
      default -> null;
    };
  }

  public Reading query(Question question) throws IOException {
    Keys keys = keysFor(question.subject());
    if (census != null && (keys == null || !census.serves(keys))) {
      throw new IllegalArgumentException("the index was made for other keys");
    }
    Cursor cursor = question.cursor() == null ? null : Cursor.parse(question.cursor());
    try {
      Answered page = answerer.answer(question, cursor, point);
      var at = new SharedProof.Name(point.frontier().root(), true);
      List<JsonNode> results = page.results().stream().map(WrittenJson::readable).toList();
      ProtectedJson.open(results, opener);
      ProtectedJson.compareAgain(results, question);
      return label(page.summary())
          .withDoubts(page.doubts())
          .withPage(results, Cursor.after(at, page));
    } catch (IndexBehindException | DamagedException e) {
      throw new IOException("No answer, since " + e.getMessage() + ".", e);
    }
  }

  /** As {@code HubClient.recordKeys}. An order in any of the files covers the older ones too. */
  public List<KeyState> recordKeys(List<WantedKey> wanted) throws IOException {
    return KeyReader.ofExport(held).recordKeys(wanted);
  }

  /** As {@code HubClient.readAs}. */
  public void readAs(@Nullable SigningKey reader) {
    opener = KeyReader.ofExport(held).opener(reader);
  }

  public List<String> kinds() {
    return index.kinds(null, _ -> true, Integer.MAX_VALUE, point.frontier(), point.roster());
  }

  public Reading label() {
    return label(null);
  }

  private Reading label(@Nullable RowTotals summary) {
    return Reading.unsigned(
        gaps.isEmpty() ? Reading.HISTORICAL : Reading.PROVISIONAL,
        name,
        point.frontier().root().hex(),
        null,
        gaps,
        Reading.Gaps.of(List.of(), Words.declaredLoss(point.roster()), null),
        summary);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(cleanUp);
    deleteIndex();
  }

  private static void loadRocksDb() throws IOException {
    try {
      RocksDB.loadLibrary();
    } catch (LinkageError | RuntimeException e) {
      throw new IOException(
          "A query of over 100,000 exported records needs a build that can run a hub on this machine.",
          e);
    }
  }

  /** It has kinds and keys, so it must not outlast even a command that is interrupted. */
  private void deleteIndex() {
    index.close();
    if (temporary != null) {
      temporary.erase();
      var _ = temporary.folder().toFile().delete();
    }
  }
}
