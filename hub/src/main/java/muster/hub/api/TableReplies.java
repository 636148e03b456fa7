package muster.hub.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import muster.api.print.AnswerLabel;
import muster.api.print.CsvPrinter;
import muster.api.print.GeoJsonPrinter;
import muster.api.print.RowBuffer;
import muster.api.print.TablePrinter;
import muster.api.print.WholeAnswer;
import muster.client.read.ApiException;
import muster.client.read.LabelledCsv;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.hub.index.Caller;
import muster.hub.read.ReadLimiter;
import muster.hub.read.Reads;
import muster.hub.read.WrittenJson;
import muster.proof.field.GeometryFinder;
import muster.proof.merge.Page;

/**
 * Whole answers as CSV or GeoJSON. A table takes a reader's turn for each page, so that other reads
 * pass it, and gives the turn up while its reader is slow.
 */
final class TableReplies {
  private static final String LABELLED = "labelled_csv";
  private static final String CSV = "text/csv; charset=utf-8";

  /** Of tables that fill a page. Each holds up to three pages, which is about 15 MB. */
  private static final int MAX_AT_ONCE = 6;

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int SPOOL_MEMORY_BYTES = 2 << 20;

  /** Of the temporary files of all tables together. */
  private static final long MAX_SPOOLED_BYTES = 1L << 30;

  private interface AfterPage {
    void run() throws ApiException;
  }

  private final Semaphore places = new Semaphore(MAX_AT_ONCE, true);
  private final Map<RowBuffer, Long> spooledBytes = new ConcurrentHashMap<>();
  private final RowRation largeRows = new RowRation(PATIENCE);
  private final Reads reads;
  private final ReadLimiter turns;

  TableReplies(Reads reads, ReadLimiter turns) {
    this.reads = reads;
    this.turns = turns;
  }

  static boolean areWanted(Request request) throws ApiException {
    String format = request.text("format");
    boolean named = request.text("lat") != null;
    if (named != (request.text("lon") != null) || (named && !"geojson".equals(format))) {
      throw ApiException.badRequest("lat and lon go together, with format=geojson.");
    }
    return "csv".equals(format) || LABELLED.equals(format) || "geojson".equals(format);
  }

  /** Call it in a turn. It reads the first page, so a bad question is refused here. */
  Reply of(Request request, ReadOptions options) throws ApiException, InterruptedException {
    for (String name : List.of("cursor", "limit", "canonical_only", "include_proof", "have")) {
      if (request.text(name) != null) {
        throw ApiException.badRequest("A table has all rows and no proof. Leave out " + name + ".");
      }
    }
    Question question = ReadParameters.question(request).withLimit(Page.MAX_LIMIT);
    Instant asked = Instant.now();
    Reading first = reads.query(question, options);
    if (first.warning() != null && !first.provisional()) {
      // An empty table has no row to say it in.
      throw ApiException.badRequest(first.warning());
    }
    String name = Objects.requireNonNullElse(request.text("kind"), "");
    String file = name.matches("\\w[\\w-]*") ? name : "muster";
    if (!"geojson".equals(request.text("format"))) {
      boolean labelled = LABELLED.equals(request.text("format"));
      return new Reply.Streamed(
          CSV, file + ".csv", out -> writeCsv(question, first, asked, labelled, out));
    }
    GeometryFinder geometries = GeometryFinder.ofFields(request.text("lat"), request.text("lon"));
    return new Reply.Streamed(
        Reply.GEO_JSON,
        file + ".geojson",
        out -> {
          Writer text = new OutputStreamWriter(out, UTF_8);
          AnswerLabel label = new AnswerLabel(first, question.subject());
          TablePrinter printer = new GeoJsonPrinter(label, asked, geometries, text);
          printPages(question, first, label, printer, true, () -> {});
          printer.finish();
          text.flush();
        });
  }

  private void writeCsv(
      Question question, Reading first, Instant asked, boolean labelled, OutputStream out)
      throws IOException, InterruptedException {
    AnswerLabel label = new AnswerLabel(first, question.subject());
    RowBuffer spool =
        new RowBuffer(SPOOL_MEMORY_BYTES, List.of(Path.of(System.getProperty("java.io.tmpdir"))));
    try (var printer = new CsvPrinter(label, asked, spool, out::write)) {
      printPages(question, first, label, printer, !labelled, () -> requireRoom(spool));
      if (labelled) {
        new LabelledCsv.Preface(label.reading().label(), printer.notes()).writeTo(out);
      }
      turns.take(() -> {
        printer.finish();
        return printer;
      });
    } catch (RowBuffer.NoRoomException e) {
      throw new ApiException(503, "At this hub: " + e.getMessage());
    } finally {
      spooledBytes.remove(spool);
    }
  }

  private void requireRoom(RowBuffer spool) throws ApiException {
    spooledBytes.put(spool, spool.size());
    if (spooledBytes.values().stream().mapToLong(Long::longValue).sum() > MAX_SPOOLED_BYTES) {
      throw new ApiException(
          503,
          "A hub prepares at most 1 GiB of CSV at a time. Narrow the question, or use `muster query`.");
    }
  }

  private void printPages(
      Question question,
      Reading first,
      AnswerLabel label,
      TablePrinter printer,
      boolean mayOmit,
      AfterPage check)
      throws IOException, InterruptedException {
    byte[] signed = first.evidence() == null ? null : first.evidence().answer();
    int needed =
        first.cursor() != null || (signed != null && signed.length > Page.FULL_BYTES) ? 1 : 0;
    if (needed > 0
        && !Caller.await(() -> places.tryAcquire(PATIENCE.toSeconds(), TimeUnit.SECONDS))) {
      throw new ApiException(
          503, "This hub is making as many long tables as it can. Try again, or ask another hub.");
    }
    try (RowRation.Share room = largeRows.share();
        WholeAnswer answer =
            new WholeAnswer((asked, options) -> page(asked, options, room), question, first)) {
      for (Reading next = answer.nextPage(); next != null; next = answer.nextPage()) {
        Reading page = parsed(next, room);
        label.add(page);
        turns.take(() -> {
          for (JsonNode listed : page.results()) {
            if (question.subject() instanceof Question.ContestedKeys
                && listed instanceof ObjectNode key) {
              // Its whole value is read in its place, which may wait for room.
              key.retain("kind", "key");
            }
            JsonNode row = answer.withAllCandidates(listed, page);
            for (JsonNode candidate : row.path("candidates")) {
              if (!mayOmit && candidate.has("omitted")) {
                throw new ApiException(
                    406, "A row is too large for a hub to fill in. Read the pages.");
              }
            }
            printer.print(row);
          }
          return page;
        });
        room.close();
        check.run();
      }
    } finally {
      places.release(needed);
    }
  }

  private static Reading parsed(Reading page, RowRation.Share room)
      throws ApiException, InterruptedException {
    room.growTo(WrittenJson.largestResultBytes(page));
    return WrittenJson.forTable(page);
  }

  /**
   * A row may be filled in during a turn, and to wait for a second one could last for ever. A page
   * that is read ahead stays text until it is printed.
   */
  private Reading page(Question question, ReadOptions options, RowRation.Share room)
      throws IOException {
    try (var _ = ReadLimiter.lend()) {
      Reading page = turns.take(() -> reads.query(question, options));
      return question.cursor() == null ? parsed(page, room) : page;
    } catch (InterruptedException _) {
      throw new InterruptedIOException("The reader has gone, or the hub is stopping.");
    }
  }
}
